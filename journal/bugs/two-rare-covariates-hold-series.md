# Two nested rare covariates held a series

**Found by** a tester: `two_rare_covariates_hold_series`. With sets of 14 and 17 patients, 5 of a first series of 20 horizons were held. No release had it.

**Cause.** [The fix of K5](overlapping-sets-count-a-concept.md) charged overlapping sets anew in every study.

**Fix.** Each distinct set counts as often as any one study names it.

**Test.** `test_so_may_two_of_which_one_includes_the_other`.
