# An expired member was told that no majority answers

Found by a model tester of the operator's tools. Script: `expired_member_not_told`.

**Cause.** TLS cuts off an expired certificate with no reason that the caller sees.

**Fix.** When nobody answers and the home's own certificate has expired, the error says that. It is not checked first, since the member's clock may be the wrong one.

**Test.** `test_an_expired_member_is_told_so`.
