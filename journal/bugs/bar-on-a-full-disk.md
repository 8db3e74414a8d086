# A bar that was saved on a full disk did not reach the standby (L10)

**Found by** a tester: `bar_on_a_full_disk`. The machine reported its full disk, and the standby took over under the old policy.

**The cause.** A site sends nothing that it has not logged, and it had no room to log the new policy.

**The fix.** Each node logs in advance an entry that stops every machine, as an unreadable policy does. It sends that when it cannot write, if its file has a restriction that the network has not acknowledged.
Once there is room, it enters the policy and then ends the pause. A full disk alone still hands over.

**The cost** is one more line in the release log at each start. While the disk is full, the hospital answers no study at all.

**A node that started on a full disk** had logged nothing in that run, and so sent nothing. Since 0.7.0 the logged message is kept in `record/pause.json`, with the policy that the network last had, and a node that waits for room sends it too.
A reserve file to delete would also have made room, but whatever filled the disk can take that room first.

**Tests:** `test_a_bar_reaches_the_network_from_a_node_that_starts_with_no_room`, `test_a_bar_that_is_saved_while_the_record_has_no_room_reaches_the_network`, `test_a_full_disk_alone_leaves_a_standby_free_to_answer`.
