# A coordinator with a full disk showed an earlier round

**Found by** a model tester of the core, with `full_disk_stale_progress`: c1 said `score`, and then c3 said `profile`. Another saw it once with a slow disk.

**The cause.** Progress comes from the round's participant list, a file. While that could not be fetched, the round before was shown.

**The fix.** `show`, `submit` and `list` wait for the list of each pending study, and give 503 after 3 s. Cancelling does not wait. The cost is that 503.

**Test:** `test_a_coordinator_that_cannot_fetch_a_round_does_not_show_the_one_before`.
