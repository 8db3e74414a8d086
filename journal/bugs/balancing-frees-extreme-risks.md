# Balancing unbalanced the patients at either end of the risk

**Found by** a tester (`high_risk_skews_hazard_ratio`, `steep_risk_unbalances_secondary_outcomes`). 0.5.0 has it, in plain use.

**How it showed.** With 85% dead by the horizon, a null hazard ratio's interval missed 1 in 9 draws of 15. With a well-predicted main outcome, null secondary outcomes missed in 18 of 30, and did so under randomisation too.

**Cause.** A row counted in balancing by p(1 - p) for the main outcome, which is best for that outcome's difference. Where p is near 0 or 1, a correction cost nothing and went anywhere.
One threshold guarded against that, for a usual risk of over 95%.

**Fix.** Every row counts alike. The slopes and the threshold are gone.

**Trials.** Each cell has 30 draws of 24,000 rows: the root mean square of the other figure's z scores, and the headline's width. [The mixtures](../paths/balancing_by_mixed_slopes.patch) gained nothing over the plainest form.

| World | By the slopes | A quarter alike | Half | **All alike** |
|---|--:|--:|--:|--:|
| A steep risk | 2.76, 0.0094 | 1.00, 0.0093 | 0.88, 0.0093 | 0.85, 0.0092 |
| Most die | 2.86, 0.0157 | 1.12, 0.0158 | 0.95, 0.0156 | 0.86, 0.0160 |
| Curved confounding | 1.87, 0.0240 | 0.86, 0.0245 | 0.74, 0.0236 | 0.76, 0.0238 |
| A mild risk | 0.88, 0.0216 | 0.79, 0.0216 | 0.83, 0.0216 | 0.87, 0.0217 |
| Curved, 2,400 rows | 0.98, 0.0733 | 0.97, 0.0724 | 1.03, 0.0737 | 1.11, 0.0700 |

**Tests.** `tests/learner/test_extreme_risks.py`.
