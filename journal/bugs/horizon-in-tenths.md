# Events on a horizon of 0.3 were dropped

Found by a model tester of the estimates. Script: `horizon_in_tenths`.

**How it showed.** Risks of 0.060 and 0.099 for 0.090 and 0.145. With a horizon of 0.7, follow-up "stopped short".

**Cause.** Tables hold times in single precision, and the horizon and landmark were doubles. Single 0.3 is above double 0.3, and single 0.7 is below.

**Fix.** Both are rounded as the times are, in `site/cohort/selection.py`, the only place that compares them with rows.

**Test.** `test_an_event_on_a_horizon_that_binary_cannot_hold_counts`. It first failed by 0.001 with the fix in: its table had no identifier, so rescaling the times dealt other folds.
