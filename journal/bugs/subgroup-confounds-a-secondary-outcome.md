# A subgroup's confounding was allowed for in the main outcome alone

**Found by** a tester: `secondary_outcome_ignores_a_confounding_subgroup`.

**How it showed.** A column that was only a subgroup confounded two outcomes alike. The headline's interval reached 0, and the secondary outcome had 0.114 (0.108 to 0.121) for 0.

**Cause.** Only the main outcome was scored again under the models that read the subgroups.

**Fix.** Each further outcome sends one more sum: the change in its weights under those models, times its own residuals. Where that is beyond chance its interval allows for it, and a warning names it. The column need not touch the main outcome.

**Test.** `test_a_secondary_outcome_allows_for_a_subgroup_that_confounds_it`.
