# `predict --site` was (-1, 1) at a site that lacks a modifier

**Found by** a model tester of the fixes to estimates. Script: `predict_site_lacking_modifier_useless`. [The fix for an odd level](odd-level-pulled-in.md) caused it.

**How it showed.** Every profile at that site had the whole range of a difference in risk, in 6 of 6 draws.

**Cause.** Intervals reach a fit that hardly shrinks the named terms. The modifier's blank is constant at that site and absent at the others, so only the ridge had bounded its slope.

**Fix.** A term is freed only if it varies within some site, or between the other sites. The script's women get -0.09 (-0.23 to 0.05) again.

**Test.** `test_profile_populations.py::test_a_profile_has_a_useful_interval_at_a_site_that_lacks_a_modifier`

**Cost.** None measured.
