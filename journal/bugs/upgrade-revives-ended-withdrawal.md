# An upgrade revived a withdrawal that had ended

**Found by** a tester: `upgrade_revives_ended_withdrawal`. One coordinator of 0.4.0 had been down for the rejoining.

**The cause.** All of its `withdrawals.json` was entered as standing.

**The fix.** An entry whose record the ledger has is left to the ledger.

**Tests:** `test_a_home_that_missed_a_rejoining_does_not_bring_the_withdrawal_back`.
