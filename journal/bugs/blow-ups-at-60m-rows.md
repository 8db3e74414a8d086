# Two draws of 60M rows were 25 times too wide, and far off

**Found by** the accuracy benchmark, for 0.3.0. A model tester of the estimator traced the first to the correction for bias, in `bias_correction_overshoots`.

## `unseen-5` with seed 20003

The scores' mean was right, and [the correction](bias-correction-overshoots.md) took out three times a very noisy probe.

Rerun without the correction, the draw refused four sound sites as having a reversed outcome, and some sites' probes were 15 to 27 standard errors (SE) out. The pooled outcome model had coefficients of 1,716 and -858,
on two flags and a rule that are the same in nearly every row. Along such terms the curvature is nothing, and the score is not quite. The large coefficient loosened its own penalty in tuning, and so grew.
We did not rerun this draw on 0.3.0. Its rule for tuning runs away in the same way on a made-up pool, so this is the likely cause of its probe's noise.

**Fix.** In tuning, a coefficient counts for at most 3. That left 171, so a pooled coefficient over 12 also goes back to its untuned penalty. The largest is now 6.4, every site contributes, and the draw gives
0.7198 (0.694 to 0.745) for 0.7197. That is 3.9 times the oracle's width.

**Test.** `test_rough_fit.py::test_a_pull_along_terms_that_the_curvature_cannot_tell_apart_does_not_run_away`.

## `blind-1` with seed 20004: traced, and not mended

This is another thing. On 0.3.0 the scores' mean itself is 40 SE low, and the correction had moved it the right way. The faint terms' evidence follows the bias site by site, from 2 to -67 SE, while the probe sees a twentieth of it.

We guessed a fit that had not converged, or the pooled step's overshoot. Neither holds: with every fit converged the bias is 52 SE, and at two sites a fit from nothing on the same map has the same loss and estimate.
So the map and the neural network lack the shape. The interval says so, at 28 times the oracle's width, and covers. `test_open_biases.py` has a small case of a shape beyond the search.
