# A restore on an old home served a revoked analyst

**Found by** the list of known bugs: `restored_home_lets_revoked_in`. Her study was published.

**The cause.** `record/revoked` was taken for whole.

**The fix.** A restored network serves only once sites that ran throughout show that it has every revocation, or the authority has given its own by `network confirm`. That call needs the signature of the authority, since the operator who makes it may be the one who was revoked. See [the design](../witnessed-restores.md).

**Tests:** `test_nobody_is_served_after_a_restore_that_has_lost_a_revocation_until_the_authority_gives_it`.
