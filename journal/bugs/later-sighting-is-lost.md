# A site's latest heartbeat could be lost between coordinators

**Found by** `test_nobody_waits_for_a_site_that_holds_the_study_for_approval`, which failed once the syncs of [accepted-answer-is-replaced](accepted-answer-is-replaced.md) had moved its timing. Without them it failed in 1 of 10 seeds, which were not the two that it runs.

**The cause.** A sighting's age counted back from when the news was asked for, and that poll is held for up to 0.25 s. So a sighting could seem older than the one before it, and was dropped. The driver then learned a second late that a site held the study.

**The fix.** The news says how long it was held. The same ten seeds take 1.0 to 1.7 s, where the worst took 2.1 s. It costs nothing.

**Test:** `test_a_sighting_just_after_another_reaches_every_coordinator`.
