# Swapped arms passed at a late third site when the drug was rare

Found by a model tester of the estimates, with `swapped_rare_late`. The fix for [late-third-site-leans-the-other-way](late-third-site-leans-the-other-way.md) caused it.

- **How it showed.** The drug went to the sickest 4%. The late site had the same policy and swapped arms, and was included with an effect of +0.09 to +0.17 for -0.10. On time it was refused.
- **Cause.** The slope to expect of swapped arms came from the model's log odds, centred on those of the site's share. For a rare drug that treats far more than the share, and overstates the slope.
- **Fix.** The level is solved for, so that the model treats as many as the site does. The script's site is refused.
- **Test.** `test_swapped_arms_at_a_late_third_site_are_refused_under_a_steep_policy`, with a rare drug.
