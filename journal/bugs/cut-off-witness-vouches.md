# A witness that had been cut off vouched for a restore

**Found by** the simulator of decisions: what remained of L1. After a restore on old homes, a hospital that had withdrawn answered again.

**The cause.** A site's last tally was taken for the network's last state, however long the site had heard nothing.

**The fix.** Only a site that [kept watch](../witnessed-restores.md#silence-is-no-evidence) can show that nothing is missing. A gap of 5 s remains.

**Tests:** `test_a_witness_that_was_cut_off_does_not_have_the_last_word`, `test_a_site_keeps_watch_through_a_long_restore`.
