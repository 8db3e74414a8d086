# A member who was revoked before accepting a grant could not enrol again

**Found by** a model tester of the ledger, in `revoked_pending_key_loops`. [Refusing revoked keys](revoke-misses-certificate.md) had caused it; 0.3.0 passes.

**The cause.** `sign` asked for a new key, and `enrol renew` gave the same one until a grant was accepted, so that asking twice spoiled no grant.

**The fix.** Each request has a new key. The home keeps them all until it accepts a grant for any one.

**Tests:** `test_a_member_who_was_revoked_before_accepting_a_grant_can_enrol_again`, and `test_a_grant_for_either_of_two_requests_is_accepted`.
