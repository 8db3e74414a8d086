# With a long tail of visits, noise drowns a continuous outcome's subgroups

**Found by** a tester of [the fix for P39](skewed-row-counts-drown-in-noise.md) (`frequent_patients_drown_subgroups`). 0.5.0 did not have it.

**Tried.** These are widths over those with no noise, on one seed. 0.5.0 has about 2 for the high pressures.

| Change | Headline | High pressure | Old |
|---|--:|--:|--:|
| One denominator for both arms | 2.5 | 17 | 8.7 |
| And each subgroup's own swing | 3.2 | 25 | 2.0 |

At first both stayed, with a subgroup's swing held to the cohort's. On a second seed, that gives 2.5, 11 and 2.2.

**Cause.** A subgroup's sums are centred on the cohort's mean, so where its own mean is far off, every row adds to a swing.

**Fix.** The arms' difference has [sums of its own, with measured limits](../limits-by-rehearsal.md).

**Test.** `test_nor_a_subgroup_whose_mean_is_far_from_the_cohorts`.
