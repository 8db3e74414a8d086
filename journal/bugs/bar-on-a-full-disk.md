# A bar that was saved on a full disk did not reach the standby (L10)

**Found by** a tester: `bar_on_a_full_disk`. The machine reported its full disk, and the standby took over under the old policy.

**The cause.** A site sends nothing that it has not logged, and it had no room to log the new policy.

**The fix.** Each node logs in advance an entry that stops every machine, as an unreadable policy does. It sends that when it cannot write, if its file has a restriction that the network has not acknowledged.
Once there is room, it enters the policy and then ends the pause. A full disk alone still hands over.

**The cost** is one more line in the release log at each start. While the disk is full, the hospital answers no study at all.

**What is left.** A node that *starts* on a full disk has logged nothing in this run, and so sends nothing. Its file then binds no other machine, like that of a node that is stopped.

**Tests:** `test_a_bar_that_is_saved_while_the_record_has_no_room_reaches_the_network`, `test_a_full_disk_alone_leaves_a_standby_free_to_answer`.
