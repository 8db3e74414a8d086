# A site that does not seal could fail to answer a rehearsed study

**Found by** a simulation of 24 such sites, just after [rehearsals](../limits-by-rehearsal.md) were added. No release had it.

**How it showed.** The site raised an error while it scaled its noise.

**Cause.** Whether the arms' difference had sums of its own was worked out from the plan's sizes. Such a site scales those sizes down, and could get another answer.

**Fix.** The planner decides it, and the request says so.

**Test.** `test_a_small_site_that_does_not_seal_has_the_same_sums_as_the_network`.
