# A new secret dropped a bar that only the log held

**Found by** a tester: `new_secret_drops_log_only_bar`, a regression. After `keys/pin-secret` was deleted, 11 summaries of the barred column left.

**The cause.** The log's policies are encrypted with that secret. 0.5.0 had also written the bar into the file.

**The fix.** The book keeps the policy in force whenever the file allows more, and enters it again under a new secret.

**Test:** `test_a_bar_that_only_the_log_holds_outlasts_a_new_secret`.
