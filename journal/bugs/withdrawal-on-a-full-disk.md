# A hospital could not withdraw while its disk was full

Found by a model tester of the hospital's controls. Script: `withdraw_on_full_disk`.

- **How it showed.** The command failed with a bare ENOSPC, and the site answered again once there was room. `site reject` gave a traceback.
- **Cause.** The note of the withdrawal needed a free block, and was written before the copies were deleted.
- **Fix.** With no room, an empty note is made, the copies go, and the note is written again. SQLite's failure becomes a message.
- **Test.** `test_a_hospital_can_withdraw_when_its_copies_fill_the_disk`, `test_a_decision_that_cannot_be_stored_says_why`
- **Cost.** None.
