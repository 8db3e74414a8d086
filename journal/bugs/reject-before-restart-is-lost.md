# A rejection beside an old node was lost

**Found by** a tester: `reject_before_restart_is_lost`. The site was also stuck until a rejoining.

**The cause.** [Rejections](rejection-stays-on-one-machine.md) were a new kind of entry. A node of 0.5.0 took the file for damaged, and replaced it. Nor could a standby of 0.5.0 read such a log.

**The fix.** A rejection is a policy with no key, which 0.5.0 keeps and passes on. What is signed again under a new authority is a `return`, for the same reason.

**Tests:** `test_commands_leave_files_that_a_running_node_of_the_last_release_can_go_on_with`.
