# `site policy` showed a bar that the network did not have

**Found by** a tester: `bar_on_stopped_machine_stays_there`. The node was stopped, and the standby sent 11 summaries of the column.

**The cause.** The command worked out what would be in force, and neither entered the file nor exchanged the log.

**The fix.** It does both, or says that the network has NOT been told. It can now take 10 s or more if no coordinator answers.

**Test:** `test_a_bar_that_site_policy_shows_on_a_stopped_machine_has_reached_the_network`.
