# A pending study said that it waited for a site that had withdrawn

**Found by** a model tester of the operator's tools. While one site held a round, `waiting_for` and `fedeffect status` went on naming another that had withdrawn. The round itself did not wait for it.

**The cause.** The status listed every site that had not answered, and only the driver took out the withdrawn ones.

**The fix.** `delays.awaited` leaves them out of `waiting_for`, `progress.delays` and the metric of slow studies. A queued study leaves them out too. `progress.asked` still counts them.

**Test:** `test_a_study_does_not_say_that_it_waits_for_a_site_that_has_withdrawn`.
