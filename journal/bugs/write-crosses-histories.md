# A write that was begun on a wrong history could reach the right one

**Found by** a model tester of the ledger, as a lead from reading. We showed it in the simulator, and not on real processes.

**The cause.** An old home that has served alone drops its records as it catches up, and its coordinator then starts afresh. Until it has, a write that it had worked out from the dropped records was retried, now among the others.
That could be the next stage of a study that the network knows otherwise.

**The fix.** A replica that has taken back a record takes no write for the rest of its run.

**Test:** `test_a_write_that_was_begun_on_a_wrong_history_does_not_reach_the_right_one`.
