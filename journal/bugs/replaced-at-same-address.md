# A member who was away refused new coordinators at the old addresses

**Found by** a model tester of the ledger, in `replaced_at_same_address`. It was a recorded cost of [refusing removed keys](removed-coordinator-keeps-access.md); 0.3.0 passes.

**The cause.** A member called only the names on its list.

**The fix.** It also calls a coordinator whose [generation](reused-name-admits-old-keys.md) is later than its list, since that one cannot be among those that it knows to be removed.

A coordinator that 0.3.0 added has no generation: that has [its own entry](replaced-under-030-locks-out.md).

**Test:** `test_a_member_who_was_away_calls_a_coordinator_that_has_joined_since`.
