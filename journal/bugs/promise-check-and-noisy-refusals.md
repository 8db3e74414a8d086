# The promise check failed on a rule that noise had made unprovable

Found by the project's own fault test, after [thresholds and refusals' counts got noise](decisions-turn-on-one-patient.md).

**How it showed.** `every_study_ends` failed. One question has sites of 184, 93, 41 and 24 rows, and the last has arms of 11 and 13. It used to contribute, and now nearly always refuses. The true
share is then 81.0%, and the refusals' upper bounds made it 71.5%.

**What was the system's fault.** The count had noise and was then rounded up as well. With noise of 0 to 10 alone the share is 78.8%, and rules of 75% pass.

**What was not.** Under the default 80% it would take four rows of noise or fewer in all. A share may not be overstated, and a refusal's count may not be exact, so that study must fail, with or without faults.
The check's premise, that every rule posed can be met, had become false.

**Fix.** The workload, timing and seed are unchanged. The check now takes the true counts, and accepts a failure only if every site that it names truly has under 21 patients in an arm, and ten more rows at each
breaks the rule. Giving that question a larger cohort also passed, but would have changed the workload, and left no site with a small arm.

**The first exception was too wide.** A model tester of the promises under faults showed, with `check_excuses.py`, that it read neither why the small site refused nor the share stated. It excused a
lost table, an unexpected fault and a lack of memory, and shares of 3% and 95%. Now each site named must give the small-arm reason, word for word, unless it truly has no eligible patient. The rule stated must be
the one posed, and the share must be below it, and be what the true counts give with 0 to 10 more rows for each refusal, and the noise that `coverage_is_honoured` allows on
the other sites' counts. A first try left out that noise, and so rejected the real 78.8%.

**Test.** `test_a_study_may_fail_only_where_the_noise_on_a_small_arms_refusal_breaks_its_rule`.
