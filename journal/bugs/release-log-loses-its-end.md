# The release log could lose its end unnoticed

**Found by** the project's developers, and recorded as a limit in 0.3.0. A chain of hashes does not show a missing end.

**The fix.** The database keeps the log's last line. `site log` fails if the log lacks it, and a node that starts appends a `gap`. `site log` also says when a restored log is not complete.

**What remains.** Polls and uncounted answers cannot be restored, as nobody else keeps them. Whoever can rewrite all of `record` can hide that.

**Test:** `test_a_log_that_has_lost_its_end_says_so`.
