# Coordinators that had never started kept a cut-off site's watch alive

**Found by** a tester: `announced_growth_fakes_a_watch`. The site vouched for a restore that had lost a revocation.

**The cause.** The watch counted closed ports among the listed coordinators. During a growth or a shrink those are not the voters.

**The fix.** Each answer names the voters. The closed ports must leave no majority of them, nor of the list, which may have become the voters since.

**Test:** `test_a_watch_lasts_only_while_no_majority_can_vote`.
