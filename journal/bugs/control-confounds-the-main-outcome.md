# Adding a negative control confounded the main outcome

**Found by** a tester: `negative_control_confounds_the_main_outcome`.

**How it showed.** Half of the patients had had the outcome, and other codes swayed their treatment. One unrelated control moved a null effect to 0.065, for a standard error of 0.005.

**Cause.** A further outcome brings those patients into the cohort, and the lasso had one coefficient for each flag.

**Fix.** The main outcome's sparse models read only those at risk of it, and the rest have a model of their own: [outcomes apart](../outcomes-apart.md).

**Test.** `test_those_with_a_prior_outcome_confound_neither_it_nor_the_others`.
