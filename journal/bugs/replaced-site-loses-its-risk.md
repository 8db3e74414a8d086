# A replaced site was given a low-risk site's effect

**Found by** a tester, with the script `swapped_high_risk_sites`. It is W1, and W24 is the same mistake in `whole_network`.

**How it showed.** Two high-risk sites with swapped arms were both named, and the result was -0.0195 (-0.0212 to -0.0029) for -0.0272.

**The cause.** A discordant site's outcomes were in doubt, so its stand-in ignored its risk. But swapping the arms leaves the risk midway between them as it was.

**The fix.** `combining/totals/carrying.py` carries the others' effect to a site's own baseline, for each subgroup, outcome and point of a curve. Intervals span that, the usual baseline and face value.
The script gives -0.0263 (-0.0297 to -0.0031). The range for the whole network does the same for a site that answered and was left out.

I first took the midway risk in every case. A site whose treated arm alone is shifted then got too large an effect, so the estimate now credits a baseline only as far as both arms show it.

**Tests:** `test_every_figure_holds_for_a_replaced_sites_own_risk`, and `test_the_whole_networks_range_allows_for_a_far_riskier_site_that_is_set_aside`, which was an expected failure.
