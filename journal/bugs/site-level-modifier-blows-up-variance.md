# A modifier whose values belong to sites made every curve many times as wide

**Found by** a model tester of the fixes to estimates. Scripts: `own_wards_blow_up_variance` and `site_level_number_blows_up_variance`. [The fix for noisy patients at one site](noisy-patients-at-one-site.md) caused it.

**How it showed.** With each hospital's own wards or its number of beds as a modifier, every curve was 6 to 15 times as wide, and the test of variation found nothing.

**Cause.** The variance's slopes were divided by the covariance within sites, which is next to nil where only sites differ. So noise gave those sites huge mean variances, and each pass made them larger.

**Fix.** A quarter of the covariance between sites is added to it. In the scripts' six draws, women's intervals are about 0.04 wide again, and p is under 1e-15.

That was not enough. At twelve small sites of differing ages, with a rare treatment, noise alone took one site's mean variance from 3 to 49 in four passes (`small_unlike_sites_curves_useless`).
So a pass now uses a site's mean variance only as far as it is over two standard errors from the network's. That script's curves are 0.35 wide, from 1.57. Of 70 new draws like it, five were 1.4 to 4.5 times as wide without this, and the rest within a quarter.

**Test.** `test_site_traits.py`. A first version, with a continuous outcome of even variance, passed without the fix.

**Cost.** A kind of patient who is mostly at one site has a slightly smaller slope: by our arithmetic under 4% in the earlier fix's world, whose test still passes.
