# A test of a replaced site's estimate failed on a third of draws

**Found by** running it after a change that redrew every study's noise.

**How it showed.** `test_every_figure_holds_for_a_replaced_sites_own_risk[varied-difference]` got 0.0333, and allowed 0.027 to 0.033. Ten draws of the noise gave 0.0324 to 0.0333.

**Cause.** The test was wrong. It held the estimate to that limit on the first of its four networks alone. There the sound sites' pooled rows, with the true weights and no noise, give 0.03297.

**Fix.** The limits are the same, and must now hold on three of the four networks, as the test's intervals already had to.
