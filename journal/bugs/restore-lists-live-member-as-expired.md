# After a restore, a member whose certificate worked was listed as expired

**Found by** a tester: `restore_lists_live_member_as_expired`. An operator could so skip a revocation. 0.5.0 has it too.

**The cause.** A renewal was recorded only as it was made, and the restore lost that record.

**The fix.** A restored network records each renewal that a caller shows, and each coordinator its own. A member that has not called is `unknown since the restore`, for as long as a lost renewal could last.

**Test:** `test_a_renewal_that_a_restore_lost_is_not_listed_as_expired`.
