# A home from before the growth took writes from a member who had seen the growth

**Found by** the project's developers, as what was left of [an old home that serves alone](old-disk-from-before-growing.md). With the other two paused, c1's old home answered an analyst who had called the grown network. What it acknowledges then is set aside when they return.

**The cause.** A mark named only the last submission, version and so on. If none had been written since the home was copied, it showed nothing.

**The fix** (`cluster/marks.py`). A mark also names the latest list of coordinators. A ledger with no list that late stops, as it does for a lost record.

**Not chosen.** Letting the list be the mark's one record. Homes write a lost list again, which would have hidden the loss of whatever came before it.

**The cost.** One look at an index for each new mark, and about 40 bytes more in a mark once the coordinators have changed.

**What no fix can cover.** Take two worlds. In one, c1 was always alone and has restarted. In the other, the network grew, c1's home was put back, and the others cannot reach it. A caller that has not called since the growth, or that keeps no mark,
sends the same bytes in both, and c1's disk is the same. It must serve in the first, so it serves in the second. An era in which nothing has been written gives no mark yet.

**A lead that was no bug.** A home from when it was one of two voters waits for the other, since one of two is no majority.

**Tests:** `test_a_home_from_when_it_was_alone_takes_no_write_from_a_member_who_has_seen_it_grow` on real processes, `test_a_list_that_a_home_writes_again_makes_up_only_for_a_lost_list`, and `test_a_home_of_two_voters_that_nobody_can_reach_waits`.
Expected to fail: `test_a_home_of_one_voter_that_nobody_can_reach_denies_nothing`.
