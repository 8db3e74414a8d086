# A coordinator that was away during a change never served again

**Found by** a model tester of the operator's tools, with `away_coordinator_never_returns`. c3 answered 503 for good.

**The cause.** It read the list of coordinators through a majority, and needed that list to reach one.

**The fix.** The others send it the list ([old-disk-from-before-growing](old-disk-from-before-growing.md)). Reading the list from its own store was the suggested cure, but it fails once every address that it knows has changed.

**The cost:** five small calls a second to each coordinator that is down, in a network whose list has changed.

**Test:** `test_a_coordinator_that_was_away_while_the_others_changed_returns`.
