# A covariate that is also a secondary outcome makes a false outage (W162, open)

**Found by** a tester of [the fix for further outcomes](further-outcome-changed-the-outages.md), with `covariate_as_outcome_makes_an_outage`. 0.7.0 does not have it.

**How it showed.** Records of a rash made up most of the table of conditions until one date, and then ceased, while other conditions went on. With the rash as a covariate, all 6,000 patients were studied. Once it was a secondary outcome too, about 3,530 were, in both of two draws, and the result warned of an outage. 0.7.0 kept them all.

**Cause.** Records of the main study's sets are no evidence of an outage. `_sets_of_the_main_study` finds those sets by taking away the further outcomes, since a `Design` does not say which sets are covariates or are read by `cohort`. So a set with both uses is taken away too.

**Why it is open.** A fix changes cohorts, and it was found after those were settled for the release. The fault that the earlier fix removed could hide a true outage with no warning, which is worse.

**Test:** `test_a_covariate_that_is_also_another_outcome_makes_no_outage`, which is expected to fail.
