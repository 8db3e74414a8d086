# A lacking covariate's bias was measured on other sites' patients

Found by a model tester of borrowing. Script: `lacking_site_has_other_mix`.

**How it showed.** Lactate confounds in sepsis, which 4% have at the sites that record it and 40% at those that do not. The headline was -0.032 for -0.050, 8.5 standard errors out.

**Cause.** The bias is a mean over the measuring sites' patients, and the allowance was only that much again.

**Fix.** Two more swaps give each patient a second, independent measure, so their covariance is the variance of the bias over patients. By Cauchy and Schwarz, a mix that is d
standard deviations away has a bias within d of those deviations, and Table 1's means give d. For one flag that bound is exact. The script's sites are now set aside by name.

**Not built.** Regressing each patient's bias on the covariates would correct and not only widen, but sends a noisy vector for every gap. The root mean square of one swap needs no more
predictions, but is 1.7 times the bias even where it does not vary.

**What failed.** A site's interval still just missed (-0.047 for -0.050). A swap is right only to first order, and [was found](../lacking-columns.md) a quarter low. The main allowance has room for that, and
this one had none, so it is a third larger.

**Test.** `test_a_site_with_more_of_the_patients_in_whom_it_matters_is_allowed_for_or_set_aside`.

**Cost.** Three times the predictions for ablations: about 16,000 more in a study with no gaps.
