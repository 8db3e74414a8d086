# Noise on a small site's mix shifted all of its profiles

**Found by** me, when a test failed on a new draw of noise.

**How it showed.** At a site of 400, the error of a rippled effect ran from 0.08 to 0.36 with the noise alone.

**Cause.** The site's mean of each fine feature was taken as exact, and multiplied by the ripple's large coefficients.

**Fix.** Each kind of fine feature is drawn towards the network's mean, as far as noise explains the gaps.

**Test.** `test_a_small_site_borrows_the_ripple`.
