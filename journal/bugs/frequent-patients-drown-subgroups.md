# With a long tail of visits, noise drowns a continuous outcome's subgroups

**Found by** a tester of [the fix for P39](skewed-row-counts-drown-in-noise.md) (`frequent_patients_drown_subgroups`). **It is partly open, and 0.5.0 did not have it.**

**Tried.** These are widths over those with no noise, on one seed. 0.5.0 has about 2 for the high pressures.

| Change | Headline | High pressure | Old |
|---|--:|--:|--:|
| One denominator for both arms | 2.5 | 17 | 8.7 |
| And each subgroup's own swing | 3.2 | 25 | 2.0 |

Both stay, with a subgroup's swing held to the cohort's. That last form was not measured.

**What is left.** A subgroup's sums are centred on the cohort's mean, so where its own mean is far off, every row adds to a swing. It needs a centre of its own, and swings that leave out what both arms' predictions share.

**Test.** It has none of its own. P39's expected failure shows the kind.
