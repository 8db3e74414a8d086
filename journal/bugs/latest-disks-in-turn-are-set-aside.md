# The latest disks were set aside, if they were put back one at a time (L11)

**Found by** a tester: `latest_disks_in_turn_are_set_aside`. With all three back, the network stayed stopped, and advised accepting the loss. 0.5.0 has it too.

**The cause.** The ledger chooses a history by majority, and did not know that a mark had shown the majority's to be old.

**The fix.** The choice is unchanged, but a store does not give up its records for a history that holds a report of a loss. It sees the report as it compares the two, so restarts change nothing.
It waits until the latest disks are the majority, or all. A report can be mistaken, as when a home writes a lost decision again, so the coordinator now takes it back with a second record.
A store that was already waiting then needs a restart, since it compares only an epoch's first records.

A latest disk that starts before any member has shown the loss is still set aside. Until then it cannot be told from a drill's.

**Test:** `test_disks_that_know_of_a_loss_do_not_set_the_latest_one_aside`.
