# Using a removed coordinator's name again admitted its old keys

**Found by** the project's developers, and left open by [the fix for removed keys](removed-coordinator-keeps-access.md). After `shrink c3` and `grow c3`, the old key read and wrote the ledger, and members sent it calls.

**The cause.** Every door went by the certificate's name.

**The fix.** The list of coordinators notes the revision that last added each name. The authority writes that into the certificate as its generation, and the public port, the ledger's port and members' handshakes
refuse an earlier one. A name that is added again while it still votes keeps its keys, or calling off a shrink would cut off a voter. The authority will not sign the old key again, and a home with it says how to enrol.

| Choice | Why |
|---|---|
| The list, and not a revocation | Members have the list and no revocations |
| A revision, and not the certificate's date | No clock bears on it |
| An entry in `since`, and not a new field | A site of 0.3.0 refuses a list with a field that it does not know |
| The list is still sent to an old key | It is no secret, and an old home of one coordinator would otherwise serve alone |

**The cost.** A coordinator that is shrunk out and added again must enrol again. Its request must be signed by 0.4.0, from the authority that `grow` was given. Names that 0.3.0 added again are not covered.

**Tests:** `test_a_removed_key_opens_nothing_once_its_name_is_used_again`, and `test_a_name_that_is_added_again_needs_a_new_key_which_it_keeps_when_it_moves`.
