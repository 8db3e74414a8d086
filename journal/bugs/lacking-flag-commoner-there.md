# A lacking flag that is far commoner at the site got next to no allowance

Found by a model tester of the estimates. Scripts: `lacking_flag_commoner`, `lacking_higher_risk`.

**How it showed.** One of four sites lacked a flag that 20% have there and 1% elsewhere. The headline was 3.5 to 5.1 standard errors out, and the site's own estimate 7 to 10, with no warning.
A site with six times the others' risk was 3 to 4 out.

**Cause.** The bias was carried by the other covariates' means alone. The site's gap from the others could shrink it, but never enlarge it.

**Fix.** Nothing but that gap can show how much the covariate varies there. So where it lies on the bias's side by over 1.5 to 2.5 standard errors, the allowance rises to it, up to ten times
the measured bias, or more for a rare flag. Where the site's risk gives over twice the bias for the same odds ratios, it rises to that. The gap may be a true difference, so no estimate moves.

**What failed.** The bare gap left the headline 1.3 to 1.8 standard errors out, since the flag moves the site's true effect too, so it is taken a third larger. Counting the risk before sites are screened
set a site aside for its outcomes. Both allowances now come after that decision.

**Test.** `test_a_site_at_which_a_lacking_flag_confounds_far_more_is_allowed_for`.

**Cost.** In the first script the headline's half-width is 0.017 to 0.019, of which about 0.013 is this allowance. A site whose effect truly differs on the bias's side gets it too. A bias that is too small to show at any one site is still allowed for only as measured.
