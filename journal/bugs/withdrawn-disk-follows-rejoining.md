# A disk that said "withdrawn" rejoined by itself

**Found by** the list of known bugs: L2 and T11. A second withdrawal that had not reached the network was lost.

**The cause.** A machine followed any rejoining in the log, though it could not tell when that was made.

**The fix.** It follows only one that arrives while it runs, or is made on it. Otherwise it stays out. A standby does so alone. The machine that last answered withdraws anew: in a first try it only fell silent, and showed as offline while studies waited for it.

**Tests:** `test_a_disk_from_a_withdrawal_stays_out_though_the_network_last_heard_a_rejoining`, with its body unchanged. Two tests pinned the bug. `test_a_site_that_goes_back_to_a_disk_from_its_withdrawal_follows_the_rejoining` is now `..._takes_part_once_a_person_says_so`. In `test_a_standby_does_not_undo_a_rejoining_after_a_withdrawal_that_has_no_stamp` the standby now stays out until a rejoining that it sees.
