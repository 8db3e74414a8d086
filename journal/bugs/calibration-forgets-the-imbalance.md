# Calibration centred a moved interval on its estimate again

**Found by** a tester of 0.7.0, with the script `calibration_forgets_the_imbalance`.

**How it showed.** With five strata and a drug that does nothing, a hazard ratio of 1.09 (0.96 to 1.10) was calibrated to 1.09 (1.02 to 1.17).

**Cause.** It put half of the interval's width on each side of the estimate.

**Fix.** It adds the controls' error to the ratio's own, in [one type for a figure](../one-type-for-a-figure.md). The interval moves by the outcome's imbalance less the controls' mean one, so that controls which are confounded alike do not remove it twice. The script now gives 1.09 (0.96 to 1.10).

**Test.** `test_calibration_removes_the_imbalance_once`.
