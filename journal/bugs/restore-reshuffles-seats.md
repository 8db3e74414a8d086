# A restore dealt out the seats afresh

**Found by** the list of known bugs: `restore_reshuffles_seats`. Every hospital stopped sealing to the very coordinators that it had accepted.

**The cause.** Seats were only in the ledger.

**The fix.** A coordinator keeps its seat in its home, and asks for it when it has none. On new machines hospitals may still have to accept again.

**Tests:** `test_the_coordinators_keep_their_seats_through_a_restore_from_before_they_changed`.
