# An old home that had caught up went on saying that records were lost

**Found by** a model tester of the ledger, in `false_loss_sticks`: 12 of 15 tries with syncs of 0.1 to 0.4 s, and none of 4 at 50 ms or less. [The marks](old-disks-lose-silently.md) had caused it.

**The cause.** A home from when it was alone met a later mark just as the others reached it. It set a flag that only a restart cleared. Had its write of `lost` been retried after it caught up, that would have stopped the whole network.

**The fix.** A report holds the mark, and counts only while the ledger lacks that mark's record. That goes for the one in memory too.

**Test:** `test_an_old_disk_that_reported_a_loss_serves_once_it_has_caught_up`.
