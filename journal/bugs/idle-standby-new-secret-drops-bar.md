# A new secret still dropped a bar on a standby that had never answered

**Found by** a tester: `idle_standby_new_secret_drops_bar`. 11 summaries or more left.

**The cause.** The [policy in force was kept](new-secret-drops-log-only-bar.md) only at an edit, or on the machine that answered.

**The fix.** Every running machine keeps it.

**Test:** `test_a_standby_that_has_never_answered_keeps_the_logs_bar_under_a_new_secret`.
