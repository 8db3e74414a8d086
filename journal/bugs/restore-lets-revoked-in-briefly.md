# After a restore, a revoked analyst was served for a moment

Found by a model tester of the operator's tools. Script: `restore_lets_revoked_in_briefly`.

**Cause.** A coordinator that was down at the revocation had it neither in its home nor in the restored ledger, and served before a peer had written it again.

**Fix.** A coordinator says that it is ready only after it has put its home's revocations in the ledger. It serves its first call only once a majority is ready, and all that serve are or two seconds have passed.

**Not chosen.** A record for each timeline and coordinator would do the same with more state. Being ready is already gossiped.

**Test.** `test_a_coordinator_that_missed_a_revocation_serves_nobody_revoked_after_a_restore`. It is a race, so it tries three times.

**Cost.** A starting coordinator serves one round of gossip later.
