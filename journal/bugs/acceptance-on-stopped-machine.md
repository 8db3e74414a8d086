# An acceptance on a stopped standby did nothing

**Found by** the list of known bugs: `acceptance_on_stopped_machine_is_void`. The standby did not seal, and a study waited.

**The cause.** The command did not fetch the log, so its entry did not end the earlier acceptance.

**The fix.** It exchanges before and after, through the function that `rejoin` uses, and says if it could not.

**Tests:** `test_an_acceptance_on_a_stopped_standby_ends_the_one_that_it_had_not_seen`.
