# The bias from a lacking covariate stayed in the estimate

**Found by** the list of known bugs: W7, and the eased tests T16.

**How it showed.** A small site's own estimate was 0.07 for a true 0, and a restricted mean was 1.5 days off.

**The cause.** The weighing of a lacking covariate gave only allowances.

**The fix.** Every stated estimate moves by the bias to expect. Intervals stay where they were. [The decision](../correcting-and-carrying.md) has the gains and the cost.

**Tests:** `test_a_small_sites_estimate_is_corrected` and `test_the_restricted_mean_is_corrected_for_that_covariate`, which were expected failures.
`tests/combining/judging/test_lacking_evidence.py::test_a_lacking_sites_own_effects_allow_for_its_bias` asserted that the estimate was over 0.025 off. It now asserts that with the correction turned off by the dictionary, and the opposite with it on.
