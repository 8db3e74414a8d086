# `shrink` succeeded while the coordinator still voted

**Found by** a model tester of the operator's tools, with `shrink_returns_with_vote`. The operator destroyed c3's keys as told, and the next restart waited for c3.

**The cause.** The command compared the number of voters with the length of the list. With one joining and one leaving, they match.

**The fix.** It waits until a coordinator that stays says that nobody is leaving. If it gives up, it names the newcomers that must be started first. It costs nothing.

**Test:** `test_shrink_does_not_succeed_while_the_coordinator_still_votes`.
