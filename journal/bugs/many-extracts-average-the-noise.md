# Many extracts averaged a registration's noise away

**Found by** the list of known bugs: K12. The mean of 100 extracts' registrations gave a count to about half a patient.

**Cause.** All of the noise, and the thinning of descriptions, was keyed by the extract.

**Fix.** A site with its own secret adds [a part that lasts](../lasting-noise.md) to each tally, pair and concept, and leaves the same 3% of patients out of every description.

**What is left.** That part cancels between the extracts before a patient's change and those after. `test_many_extracts_on_each_side_of_one_patients_change_do_not_show_it` is the expected failure.

**Test.** `test_many_extracts_do_not_average_a_registrations_noise_away`, in `tests/site/test_many_extracts.py`. The expected failure of that name gave its sites no lasting secret. Its comparison of two means is now the expected failure above.
