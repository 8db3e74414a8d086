# A subgroup got only the whole site's allowance for a lacking covariate

Found by a model tester of borrowing. Script: `lacking_bias_in_a_subgroup`.

**How it showed.** The 3% with sepsis carried all of the bias: -0.001 (-0.011 to 0.010) for -0.050.

**Cause.** Every subgroup and profile was given the site's mean bias and allowance.

**Fix.** With [the bias's deviation over patients](lacking-site-has-other-mix.md), a subgroup with a share p is allowed the root of (1 - p) / p of it. Profiles get that of the rarest level of any modifier. The
headline gets none. The script gives 0.001 (-0.060 to 0.062): the estimate is no better, and the interval now says so.

**Test.** `test_a_subgroup_and_a_profile_allow_for_carrying_all_of_the_bias`.

**Cost.** Every subgroup is widened, whether or not it is the one that carries the bias.
