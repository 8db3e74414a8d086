# A coordinator that caught up late replayed a removal that had ended

Found by a model tester of the last fixes to the operator's tools. Script: `late_coordinator_replays_removal`.

- **How it showed.** It had been down when the site came back. After a restore it wrote the removal again, and the running node stayed out until it was restarted. 2 of 2.
- **Cause.** The fix for [two-restores-replay-a-removal](two-restores-replay-a-removal.md) did not cover a removal that arrives while a poll is held.
- **Fix.** A node never takes a removal from before the last restore for one that it has witnessed. The record is still written, and the node registers again.
- **Test.** `test_a_removal_that_a_late_coordinator_writes_again_is_not_taken_for_a_new_one`
- **Cost.** If only a late coordinator's home knows of a removal that still stands, and the site is running, it has to be removed again.
