# A restore used a revision of the coordinators' list twice

**Found by** a tester: `restore_after_replace_hides_growth`. Members never heard of the next growth.

**The cause.** They held a revision that the restore had lost, and take only a higher one.

**The fix.** After a restore, revisions start from the era's rank, which is its time.

**Tests:** `test_members_hear_of_a_change_though_a_restore_has_lost_the_revision_that_they_hold`.
