# Records that came with an outcome on day 0 foretold a start (J5)

**Found by** reading, when the outcome's own record was [taken out of the history](../grace-periods.md#narrow-intervals-which-were-bias). It has no outside script.

**How it showed.** In the new world `grace-scanned`, every event comes with a scan. The scan's coefficient in the model of starting was five times any true one.

**Cause.** The day of an event was a day of choice only for those who started on it. So among the days that the model saw, a scan on day 0 meant a start.

**Fix.** No model learns from such a day, with or without a start. It is still predicted for, since the rule for ties needs its chance.

These are gaps from the pooled analysis, in its standard errors: the mean and the deviation over the same 12 draws.

| World | | Risk difference | Hazard ratio | A secondary outcome |
|---|---|---|---|---|
| `grace-scanned` | Before | -0.23, 0.56 | -0.53, 0.54 | 0.32, 0.81 |
| | After | -0.01, 0.56 | 0.04, 0.43 | 0.26, 0.19 |
| `grace-same-day` | Before | 0.47, 0.56 | 0.31, 0.54 | 0.38, 0.23 |
| | After | 0.42, 0.56 | 0.35, 0.43 | 0.29, 0.26 |

So the bias of about 0.4 that these worlds have in any order (J8) has another cause, which is still untraced.

**Test.** `test_a_record_that_comes_with_an_outcome_on_day_0_foretells_no_start`.
