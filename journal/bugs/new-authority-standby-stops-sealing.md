# After a new authority, a standby revived an old acceptance

**Found by** a tester: `new_authority_standby_stops_sealing`.

**The cause.** Each machine signs its acceptance again under a new authority. It did so under a new name, which nothing had ended.

**The fix.** It keeps the name.

**Tests:** `test_a_standby_that_signs_an_outdated_acceptance_again_does_not_revive_it`.
