# A value that only thirty frequent patients have confounds the effect (W71)

**Found by** a simulation of [limits by rehearsal](../limits-by-rehearsal.md) (`thirty_frequent_patients_confound`).

**How it showed.** Ten patients at each of three sites had 60 rows, a higher risk and the drug more often. A covariate was 4 for them and 0 for everyone else. In 6 draws of 24 the effect was 0.03 to 0.07 too high, about three standard errors. It was the same before rehearsals. Release 0.5.0 cut those patients, and was at most 0.02 off.

**Cause.** No site may name a value that so few patients have, so the encoding had the levels 0 and 1. With a column of 0 and 1, ten draws were right.

**Fix.** If the Census finds that a handful of patients have many of the rows, every flag gets a level for unnamed values, and the models are learned again. No site need name anything. Giving every study's flags that level would have changed every Table 1, and coding such values as 1 would not have helped the second world below.

| The column, in 15 draws | Bias and coverage: 0.5.0 | Before | Now |
|---|--:|--:|--:|
| 4 for them, and 0 for the rest | 0.006, 87% | 0.013, 67% | 0.000, 93% |
| 2 for them, and 0 or 1 for the rest | 0.006, 87% | 0.012, 60% | 0.000, 87% |

**What it costs.** Widths are the same. Such a study runs the learner twice, which its budget does not count, and its flags have the level `(other)`.

**Test.** `test_a_confounder_that_thirty_frequent_patients_have_is_adjusted_for`.
