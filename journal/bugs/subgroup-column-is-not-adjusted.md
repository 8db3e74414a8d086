# A subgroup had the wrong sign if its column was no covariate

**Found by** a tester (`subgroup_column_is_not_adjusted`), and while tracing W10. 0.5.0 has it.

**How it showed.** Patients in intensive care got a drug more often. Their effect was nine standard errors off, and further off than their crude difference. The same rows as a cohort were right.

**Cause.** A subgroup's weighted residuals were divided by its size. The weights knew nothing of the subgroup, so they did not add up to that size.

**Fix.** Sites add up such a subgroup's weights and predictions, and the combiner scales each arm's weights to its size. Both arms are then tilted alike, which balances them. The rest of the cohort gets the same for a contrast.
Profiles still use the plain scores, so one that gives such a column allows for the whole move.

| Option | Verdict |
|---|---|
| Make the column a covariate | Not built. Adding a subgroup would change the headline's adjustment, perhaps for a column that follows treatment |
| Refit the propensity within the subgroup at each site | Not built. By calculation, with about one treated patient at each site it would shrink a sound subgroup's difference by a third |
| **Scale the network's totals** | Chosen |

**Trials.** These are mean errors of 20 draws, in standard errors. Where the column had nothing to do with treatment, the width was unchanged at 9,000 rows, and 3 to 5% more at 900.

| World | Before | After |
|---|--:|--:|
| Binary | 8.7 | 0.7 |
| Continuous, and seldom treated | -22.5 | 0.0 |
| Survival, for the treated | 12.0 | 0.0 |
| Twenty sites of 200 | 11.1 | -0.1 |

A tester then showed that scaling is [not enough](subgroup-tied-to-covariate-stays-confounded.md), and the refit was added to it.

**Tests.** `tests/learner/test_unadjusted_subgroups.py`.
