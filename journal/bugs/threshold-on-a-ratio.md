# A threshold on a ratio stays in the estimate (open, W116)

**Found by** a tester, with `threshold_on_a_ratio_stays_in_the_estimate`, who traced the bias that was known at a million rows (J6).

**How it shows.** Four rules, such as "urea over creatinine is high", sway both treatment and death. With 360,000 rows the estimate is 4.2 standard errors from the oracle's.

**Cause.** The search seeks a step in one covariate, or along a direction that the model already has. It charges a direction that mixes two covariates as if it mixed them all.

**Fix.** None has been tried here. The tester confirmed the cause with a patch that tries each pair of numbers.

**Test.** `test_a_threshold_on_a_ratio_is_adjusted_for`, which is expected to fail.
