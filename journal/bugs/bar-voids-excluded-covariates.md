# A bar voided a set of excluded covariates

A tester of 0.5.0 found it (`bar_voids_excluded_covariates`). A work-up that announced the drug entered the models: -0.220 for -0.1.

**Cause.** The members of any set with a problem were deleted before the exclusions were listed.

**Fix.** Exclusions are listed first, since leaving out reads nothing.

**Test.** `test_a_set_with_a_barred_concept_is_still_left_out_of_the_history` in `tests/data/omop/test_lost_records.py`.
