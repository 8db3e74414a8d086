# A coordinator that had asked twice for a renewal could not move

**Found by** a model tester of the fixes to the ledger, in `renewed_twice_cannot_move`. [A key for each request](revoked-pending-key-loops.md) had caused it; 0.3.0 passes.

**The cause.** A move is granted to the key that was signed last, and accepting the first grant had deleted that key.

**The fix.** A coordinator keeps the keys of its other requests.

**What remains.** One that accepts both grants, the later one first, must renew before it moves.

**Test:** `test_a_coordinator_that_accepted_either_of_two_grants_can_move`.
