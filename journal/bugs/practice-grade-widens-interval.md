# A practice's grade of 1 to 3 doubled the interval

**Found by** a tester of [the fix for clusters](cluster-covariates-destroy-overlap.md) (`practice_grade_widens_interval`). No release had it.

**Cause.** The design effect made a real bend in the grade count as a weak term, and so as evidence of bias.

**Fix.** A number whose values are each shared by five or more clusters is left alone, as a category is. This is a threshold, and a real bend in a finer number still widens the interval.

**Test.** `test_a_practices_grade_serves_as_well_in_numbers_as_in_words`.
