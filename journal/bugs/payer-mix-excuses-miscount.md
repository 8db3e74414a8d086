# Another mix of payers excused a site that miscounts the outcome

**Found by** a model tester of the estimates, with `payer_mix_excuses_miscount`. It came in with [the fix for referral centres](referral-centre-replaced.md), so 0.3.0 does not have it.

**How it showed.** One of six sites captured a quarter of its readmissions, and had other payers, which bore on nothing. It was included with no warning, and the estimate was -0.077 for -0.090, 15 standard errors out.

**Cause.** A site's risk could differ by 2 in log odds for each standard deviation of any column of Table 1.

**Fix.** Each covariate's distance counts times the spread that it gives the risk at the other sites, which their ablations already measure. The sum may be exceeded by half.
On two seeds the site is discordant in both forms of the script, and the interval covers. `referral_centre_replaced` still passes on three.

**Test.** `test_case_mix.py::test_a_difference_that_does_not_bear_on_the_risk_is_no_excuse`.

**Cost.** A sound site whose covariates show under two thirds of how much sicker its patients are can be called discordant. The interval then spans both estimates.
