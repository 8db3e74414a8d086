# A home that was put back vouched for itself, and a withdrawal was lost

**Found by** the list of known bugs: L1, `files_put_back_in_place_lose_withdrawal`. After a restore on homes that `rsync` had put back, the standby of a hospital that had withdrawn sent 11 summaries.

**The cause.** A home proved that it was current by the inode and change time of a file. Snapshots keep those, and so does a tool that copies only what differs.

**The fix.** Vouching is deleted. Every restore raises a doubt, which only evidence from outside the coordinators ends: see [the design](../witnessed-restores.md). One case is left, in which nothing that survives has heard of the decision.

**Tests:** `test_snapshots_of_every_coordinators_disk_do_not_lose_a_withdrawal`, `test_a_hospital_counts_again_once_each_of_its_machines_has_shown_its_log`. Expected to fail: `test_a_witness_that_was_cut_off_does_not_have_the_last_word[was cut off too]`.
