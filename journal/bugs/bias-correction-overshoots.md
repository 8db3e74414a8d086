# The correction for the models' bias made a right estimate wrong

**Found by** a model tester of the estimator, in `bias_correction_overshoots`.

**How it showed.** Ten sites of 450 rows with two interactions and no effect gave a mean estimate of -0.107 to -0.135. In a like world of ours the scores'
mean was 0.6 of the oracle's standard errors (SE) off, and the published figure 8.5.

**Cause.** `model_bias` took out a multiple of the bias that the faint learned terms had removed. In a small search that multiple was up to 27, and
several sites' rough copies of one strong term looked like a crowd of faint ones.

**Fix.** Method 4 takes nothing out (`BIAS_ONLY_WIDENS`). The same evidence widens the interval, in `bias_allowance.py`. The old rule stays for stored estimates.

**Test.** `tests/learner/test_model_bias.py`.

**Cost.** Where the guess was good, the estimate is now further off, inside a wider interval: `waves` at 4,800 rows was 3.7 SE off, and its scores' mean 6.1.
[The small studies' entry](small-study-ward-rule.md) has the widths, and [the two large draws](blow-ups-at-60m-rows.md) their own.
