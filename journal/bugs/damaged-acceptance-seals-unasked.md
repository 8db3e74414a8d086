# A flipped bit made an acceptance vanish

**Found by** a tester: `damaged_acceptance_seals_unasked`. The site took the next list for its first.

**The cause.** `decisions.json` had no checksum, and an acceptance that could not be checked counted as none.

**The fix.** The file has a checksum, and no list is the first while any acceptance stands, checked or not.

**Tests:** `test_a_damaged_acceptance_is_not_taken_for_none`.
