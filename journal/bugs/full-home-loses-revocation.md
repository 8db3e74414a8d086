# A revocation was acknowledged by a home with no room for it

**Found by** a tester: `full_home_loses_revocation`. A restore then served the analyst.

**The cause.** `HomeRecord.save` dropped the failure.

**The fix.** The call gets 503, with the cause. The revocation is in force all the same.

**Tests:** `test_a_revocation_that_the_home_cannot_keep_is_not_acknowledged`.
