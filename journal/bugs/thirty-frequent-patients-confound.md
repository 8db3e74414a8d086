# A value that only thirty frequent patients have confounds the effect

**Found by** a simulation of [limits by rehearsal](../limits-by-rehearsal.md) (`thirty_frequent_patients_confound`). **It is open.**

**How it showed.** Ten patients at each of three sites had 60 rows, a higher risk and the drug more often. A covariate was 4 for them and 0 for everyone else. In 6 draws of 24 the effect was 0.03 to 0.07 too high, about three standard errors. It was the same before rehearsals. Release 0.5.0 cut those patients, and was at most 0.02 off.

**Cause.** No site may name a value that so few patients have, so the encoding had the levels 0 and 1. With a column of 0 and 1, ten draws were right.

**Test.** The expected failure `test_a_confounder_that_thirty_frequent_patients_have_is_adjusted_for`.
