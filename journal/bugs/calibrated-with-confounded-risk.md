# The calibrated effect used the confounded risk

Found by a model tester of combining unlike sites, with `calibrated_with_confounded_risk`.

**How it showed.** Six controls had exactly the outcome's bias, yet `calibrated` was -0.092 (-0.095 to -0.089) for -0.12.

**Cause.** The calibrated ratio was multiplied by the control arm's risk, which is confounded too.

**Fix.** Confounding hides only what the treated would have had untreated. So their part of the control arm's risk is multiplied by the bias in the ratio.
Three seeds give -0.117, -0.115 and -0.123, each ± 0.005.

**Test.** `test_calibration_is_right_when_the_controls_have_the_outcomes_bias`, in `tests/combining/judging/test_case_mix.py`.

**Cost.** The interval is about half as wide again.
