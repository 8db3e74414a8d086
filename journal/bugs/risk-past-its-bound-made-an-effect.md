# The correction for the hazard's course took a risk past 1

**Found by** `benchmarks.accuracy.every_figure`, in one of 2,000 studies. It came with [the new score](../one-score-for-timed-outcomes.md), and was never released.

**How it showed.** Nearly everyone had a secondary outcome in both arms, and the difference was 0.0075 (0.0058 to 0.0085) for 0.0002.

**Cause.** Noise passed for unseen time, and a large tilt was applied to it. That noise was not in the variance.

**Fix.** It is now, and the slope can be no more than a risk of that size can have.

**Test.** `test_noise_that_looks_like_unseen_time_moves_no_risk_that_is_nearly_certain`.
