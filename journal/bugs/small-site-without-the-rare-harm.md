# Small sites missed a rare large harm, in narrow intervals

Found by a model tester of the estimates. Script: `small_site_rare_harm`.

**How it showed.** The drug gave 0.4% of the treated a very high value. At 8 of 14 sites, `own` and `effect` were 2.5 to 5.4 standard errors out, such as -0.9 (-3.8 to 2.0) for 6.

**Cause.** A site of 800 has none of those patients, or one, who is top-coded. It then sees neither their part of the effect nor of the variance.

**Fix.** The sensitivity figures already give each site's mean squared residual and its variance, and so how many patients carry the network's. A site that can expect under 5 of them takes the network's
mean square as a floor, which fades out by 15. Its own interval, borrowing and discordance use that variance, and the pooled sums do not. In three draws none of the script's 80 figures misses.

**What failed.** With the floor in `own` and `effect` alone, `borrowed` was still up to 3.9 standard errors out, since the sites without the harm lent to one another as if they were precise.

**Test.** `test_small_sites_allow_for_a_rare_large_harm_that_the_network_shows`.

**Cost.** A small site whose outcome truly varies less than a heavy-tailed network's gets a wider interval. In one draw of eight sites, nothing changed for a normal outcome or a log-normal one of spread 0.8; at 1.3, four small sites were 3% to 33% wider. A study with proxies sends no such figures, and has no floor.
