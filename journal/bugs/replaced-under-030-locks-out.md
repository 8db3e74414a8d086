# A member who was away is locked out if 0.3.0 replaced every coordinator (open)

**Found by** a model tester of the fixes to the ledger, in `replaced_under_030_locks_out`. [Refusing removed keys](removed-coordinator-keeps-access.md) caused it; 0.3.0 passes.

**The cause.** Coordinators that 0.3.0 added have generation 0, so a member whose list lacks their names takes them for removed ones. No fix was tried, for lack of time.

**Test,** expected to fail: `test_a_member_who_was_away_admits_a_coordinator_that_an_old_release_added`.
