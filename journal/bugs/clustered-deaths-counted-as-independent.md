# With `cluster`, competing deaths counted as independent

**Found by** a tester, with `clustered_deaths_count_as_independent`.

**How it showed.** Where care homes differed in mortality, the restricted mean's interval was half as wide as the pooled rows', or a quarter with larger differences.

**Cause.** No sum had the competing event's variance over clusters, so it took the main event's design effect.

**Fix.** With clusters or repeated rows, sites also send the ratio sums for either kind of event. Their variance beyond chance goes to every figure from the curves. Over five draws, widths are then 1.0 to 1.1 times the pooled ones. Where homes are alike they hardly change, unless nearly everyone dies: then they went from 1.3 times to 1.6.

**Test.** `test_deaths_that_go_together_in_a_cluster_widen_the_restricted_mean`.

**Its test took too few draws.** With no clustering, one draw's width over the pooled rows' has a deviation of about 0.22, so a mean of four passed the limit of 1.5 by chance in about a quarter of redraws of the noise.
Over 60 draws the mean was 1.39, 1.44 and 1.43 at three commits on either side of such a failure, each give or take 0.03. That case now takes 60 draws, with the same limits. An interval 1.4 times the pooled one is still wider than it should be.
