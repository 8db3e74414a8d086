# An approval covered a study that was never shown

**Found by** the list of known bugs: `approve_covers_unshown_study`. It lifted the privacy budget.

**The cause.** The query made an exception for a study with no row in `shown`.

**The fix.** The exception is gone.

**Tests:** `test_a_study_that_was_never_listed_cannot_be_approved`.
