# Revoking with another network's authority reported success

Found by a second model tester of the operator's tools. Script: `revoke_with_old_authority`.

**Cause.** `grow`, `shrink` and `move` checked that the authority was the home's, and `revoke` and `members` did not, so they sent serial numbers that meant nothing.

**Fix.** All five share the check. **Test.** `test_another_networks_authority_is_refused`.
