# A second restore, of a later backup, undid a site's removal

**Found by** a model tester of the fixes to the ledger, in `removal_lost_by_second_restore`; 0.3.0 fails too. Monday's backup is restored and a hospital is removed. Then Tuesday's is restored, which has a later registration of it, and it was a member again.

**The cause.** A home restated a removal only after a record that it had seen before that removal. It took any other for the site's return.

**The fix** (`cluster/withdrawals.py`). The home notes the rank of the [era](disks-from-before-a-restore.md) in which the site left. A return comes after the removal in that era, or in a later era.
So a ledger that lacks the removal and has served no later era holds no return, and the removal is written again. A site's own withdrawal also gives way to a `rejoin` that it did not spend.

**Not chosen.** Restating after every unknown record would let a home that was down remove a site that has returned. A time in each registration would make an unchanged one look new.

**The cost.** At each start a coordinator reads all the records of the sites that have left, and not only the last.

**What remains.** A home that starts only after the restored network has answered a call cannot tell, and goes by the old rule. That matters only if none of those that started first knew of the removal.

**Tests:** `test_a_removal_outlasts_restoring_a_later_backup_instead`, and on real processes `test_a_removal_outlasts_a_second_restore_and_a_return_does_too`.
