# Curves were for the large sites' patients

Found by a model tester of combining unlike sites, with `curve_is_for_the_large_site`.

**How it showed.** Age changed nothing, yet its curve was -0.086 (-0.092 to -0.080) beside a right headline of -0.064. With a discordant site, the curve
spanned neither the headline nor face value.

**Cause.** The Fourier sums weight each site by its noise, and a discordant one by 0. That changes the mix of the other modifiers, and the curve's level was taken at that mix.

**Fix.** The small basis is fitted twice, with all patients alike and with those weights. The difference is added to the Fourier fit, and its variance to
the interval. With equal weights it is nothing. What a profile leaves out is filled in from everyone's mix, a discordant site's too. Seeds 1 and 2
give -0.063 and -0.066 for -0.066, and seed 3 passes too.

In the same way, `predict --site` under 1,500 rows took the network's point estimate: a mean of 1.68 where the site's effect was 1.97. It now passes through the site's.

**Tests.** `test_a_curve_is_for_the_small_sites_patients_too` and `test_a_small_studys_profiles_at_a_site_average_to_that_sites_effect`, in `tests/combining/profiles/test_modifier_levels.py`.

**Cost.** Up to about twice the width where the weights are very unequal. Detail finer than the small basis is still the large sites'.
