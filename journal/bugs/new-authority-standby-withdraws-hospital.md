# After a new authority, a standby withdrew its hospital unasked

**Found by** a tester: `new_authority_standby_withdraws_hospital`.

**The cause.** The standby could not check an old rejoining, so it took its own disk for one that had withdrawn. When the first machine endorsed the rejoining, it stayed out, and signed a new withdrawal.

**The fix.** A disk has withdrawn only if it holds a withdrawal that nothing claims to end. The standby is silent until the endorsement, and then follows it.

**Tests:** `test_a_standby_that_cannot_check_an_earlier_authoritys_rejoining_does_not_withdraw_anew`.
