# A restore waited for coordinators that were only announced

**Found by** a model tester of the operator's tools, with `restore_during_growth_waits`. Three restored coordinators waited for c4 and c5, and `shrink` could not call the growth off.

**The cause.** A restored store took everyone on the list as a voter.

**The fix.** It takes those on the list that its home knows to have voted, with [any that are still leaving](seeded-newcomers-overrule-voters.md). A new machine that knows of none still takes the whole list. It costs nothing.

**Test:** `test_a_backup_is_restored_among_those_who_have_voted`.
