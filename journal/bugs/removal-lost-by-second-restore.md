# A second restore, of a later backup, can undo a site's removal (open)

**Found by** a model tester of the fixes to the ledger, in `removal_lost_by_second_restore`; 0.3.0 fails too. Monday's backup is restored and a hospital is removed. Then Tuesday's is restored, which has a later registration of it, and it is a member again.

**The cause.** A home restates a removal only after a record that it saw before that removal. It takes any other for the site's return.

**No fix was tried,** for lack of time. Restating after every unknown record would let an old home remove a site that has returned. Run `network remove` again.

**Test,** expected to fail: `test_a_removal_outlasts_restoring_a_later_backup_instead`.
