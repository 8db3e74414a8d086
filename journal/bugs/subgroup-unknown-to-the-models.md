# A subgroup's figures rested on models that did not know it (W67)

**Found by** testers (`subgroup_with_own_confounder_misses`, `contrast_with_rarely_treated_rest_misses`).

**How it showed.** A subgroup whose column predicted censoring was 15 standard errors off. One whose follow-up stopped before a late harm had an interval that ended at 0.01, for 0.80.

**Cause.** Every model, and every allowance, was made for the whole cohort and its covariates.

**Fix.** [A second set of models](../subgroup-models.md), with its own allowances.

**Test.** `tests/learner/test_unadjusted_subgroups.py`.
