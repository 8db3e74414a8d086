# A restore that lost nothing made a hospital withdraw

**Found by** a tester: `restore_withdraws_rejoined_hospital`.

**The cause.** A machine that stays out withdraws anew if it was the last to answer. The lease went back with the ledger, and so said that it was.

**The fix.** A machine that stays out cannot have gained the lease, so it keeps its own note of who answered. One that was off until after the restore has no such note, and still withdraws if no other machine has taken over by then.

**Tests:** `test_a_machine_that_stays_out_does_not_withdraw_because_a_restore_gave_it_the_lease`.
