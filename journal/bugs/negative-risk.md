# Impossible figures were published

Found by a model tester of the estimates. Script: `negative_risk`.

**How it showed.** A risk of -0.0026 (-0.0050 to -0.0002) early in a curve. Other bugs gave risk differences of 2.59 and 103, and a ratio of 0.55 (9e-189 to 3e187).

**Cause.** Clipping gave up when nothing of an interval was left, and several differences were never clipped.

**Fix.** In method 4 such an interval moves to the edge. Curves, restricted means, contrasts and negative controls are limited too. Before that, `combining/estimate/impossible.py` fails the
study if an arm's risk is outside 0 to 1 by over 0.05 and about three standard errors, or six at one site, so a fault is not clipped into looking sound. A ratio is null where the bias
allowance could take a risk to nothing. Short of that, its interval now allows for the log's curvature, which the delta method missed.

**Test.** `tests/combining/judging/test_impossible.py`.
