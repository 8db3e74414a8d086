# A refusal's count was exact

**Found by** a model tester of the release guards, with `one_arm_count_is_exact`. A site with one arm gave its cohort rounded up to 11, so an analyst at a step read 24 of 24 patients.

**The fix.** The count first gets a registration's one-sided noise, so it is still an upper bound, and the refusal is charged. See [the rule for decisions](decisions-turn-on-one-patient.md). The script now gets 16 of 24.

**The cost.** Such a site counts against the coverage rule by about 17 more rows, and 33 at most.

**Test:** `test_a_refusals_count_has_noise_that_only_adds_and_refusals_are_charged`.
