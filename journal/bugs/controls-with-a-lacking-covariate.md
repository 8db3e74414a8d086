# Negative controls failed for a bias that the estimate had allowed for

**Found by** the project's developers, when they measured the accuracy again.

**How it showed.** Two of six sites lacked creatinine, which confounded five controls. The check failed, and `sensitivity.calibrated` was -0.016 (-0.025 to -0.006) for no effect.
The headline's interval spanned that, and was nearly twice as wide.

**Cause.** A site's effects on the outcome were corrected for what it lacks, and its controls were not. Calibration then took the bias out a second time.

**Fix.** Sites measure what leaving out each known gap does to each control, from the same swaps. A lacking site's controls are corrected by that, and allow as much again.
`calibrated` allows for it too, since those who chose the treatment may not have known the value. That allowance could hide other confounding, so the sites that lack nothing are also checked by themselves.

**Not built.** A bound from the treatment's side alone needs no new figure, but would not centre the controls, and so not `calibrated` either.

**Tests.** `test_lacking.py::test_negative_controls_allow_for_a_lacking_covariate_as_the_estimate_does`, and the one after it.

**Cost.** Only where a study has both gaps and controls: five more figures for each pair, one more set of predictions for each gap, and 0.01 more of mu squared. Other confounding at the lacking sites alone is missed if it is within the allowance.

**Open.** A gap that is first seen in the Score round is not measured for the controls: `test_open_biases.py`. That is so if the column is blank only within the cohort, and the study uses the standing encoding.
A row for every covariate and control would mend it, but makes small sites withhold all their ablations sooner.
