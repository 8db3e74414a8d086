# The latest disks are set aside, if they are put back one at a time

**Found by** a tester: `latest_disks_in_turn_are_set_aside`. With all three back, the network stayed stopped, and advised accepting the loss. 0.5.0 has it too.

**The cause.** The ledger chooses a history by majority, and does not know that a mark has shown the majority's to be old.

**Still open.** No change to that choice was tried, for lack of time. The error and the manual now say to stop every coordinator first, and name the copy that keeps the records.

**Test:** `test_disks_that_know_of_a_loss_do_not_set_the_latest_one_aside`, an expected failure.
