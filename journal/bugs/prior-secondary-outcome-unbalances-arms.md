# Leaving out earlier cases unbalanced a secondary outcome's arms

**Found by** a tester (`prior_secondary_outcome_unbalances_arms`). Release 0.5.0 has it too.

**How it showed.** An earlier bleed swayed prescribing. A drug that did nothing to bleeds had a hazard ratio of 0.87 (0.83 to 0.90). A landmark does the same in a flat table.

**Cause.** The weights balanced everyone, and the earlier cases were then dropped, more from one arm than from the other.

**Fix.** If over 1% are dropped, each site refits the propensity on those who remain, on the covariates' lines, and takes away its refit on everyone. The ratio is now 0.985 (0.950 to 1.022), and 0.987 as the main outcome. Making each outcome's history a covariate was not tried: it would change the headline, and could add a thousand columns.

| 10,000 rows with a landmark, 8 draws | Bias, coverage and width: before | Now |
|---|--:|--:|
| Two sites | -0.061, 0%, 0.047 | 0.000, 100%, 0.046 |
| 25 sites | -0.060, 0%, 0.049 | -0.015, 100%, 0.045 |
| Two sites, where bleeds sway nothing | 0.002, 100%, 0.046 | 0.004, 100%, 0.047 |

**What it costs.** One logistic fit for each such outcome, which is then summed over every row. Small sites' slopes are shrunk, so a quarter of the bias stays at sites of 400 rows.

**Test.** `test_the_arms_stay_balanced_without_those_who_had_a_secondary_outcome_before`.
