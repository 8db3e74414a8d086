# A member who was away was locked out if 0.3.0 had replaced every coordinator

**Found by** a model tester of the fixes to the ledger, in `replaced_under_030_locks_out`. [Refusing removed keys](removed-coordinator-keeps-access.md) caused it; 0.3.0 passes.

**The cause.** Coordinators that 0.3.0 added have generation 0, so a member whose list lacked their names took them for removed ones.

**The fix** (`Network.precedes`). Members and the public port now share one rule for a name that is not listed.

| The list | An unlisted coordinator is admitted if |
|---|---|
| The first | Always: nobody has been removed |
| One made by this release | Its generation is later, or it was signed after the time that the list states |
| One made by 0.3.0 | Its generation is later, or it has none and was signed after the list's file was saved |

**On real processes.** 0.3.0 replaced three coordinators at their addresses, while one analyst had the first list and another the second. After the upgrade both were refused; now both are served.

**What remains** is [the last row](names-of-030-told-by-date.md).

**Test:** `test_a_member_who_was_away_admits_a_coordinator_that_an_old_release_added`. `test_a_certificate_of_a_coordinator_that_is_not_listed_is_sent_no_call` gave a successor's list the revision 0, which no change does; it now has 1.
