# The restricted mean missed where a lacking covariate confounds the competing event

Found by a model tester of the estimates. Script: `rmst_lacking`.

**How it showed.** Two of six sites lacked a flag that mostly raises the competing event. The restricted mean was 2.5 days (1.6 to 3.4) for 4.7, with no warning.

**Cause.** Sites measured only what leaving a covariate out does to the event's risk, and the restricted mean took a multiple of that. It counts both events.

**Fix.** With a competing event, sites make every ablation a second time, for the share of follow-up that is lost to either. The restricted mean is corrected by that, and allows as much
again. Both are scaled as the site's own estimate scales the risk's. Who is set aside still depends on the headline alone. The script gives 3.7 (1.1 to 6.3).

**Not built.** A bound from the treatment's side alone needs no new figure, but by calculation is two or three times the bias here, and as wide for a covariate that confounds nothing.

**Test.** `test_the_restricted_mean_allows_for_a_covariate_that_confounds_only_the_competing_event`.

**Cost.** With a competing event, the ablations take twice the predictions and entries. They share one budget, so the single covariates' noise is at least 1.4 times as large.
