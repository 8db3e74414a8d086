# An old policy that was unpacked during an upgrade lifted a bar

**Found by** a tester: `put_back_while_stopped_lifts_bar`. 11 summaries left.

**The cause.** A book of 0.5.0 does not say when its file arrived, so any date passed for an edit's.

**The fix.** That book's own date stands in, since it was written after the file arrived.

**Test:** `test_a_file_that_is_put_back_during_an_upgrade_lifts_no_bar`.

The script's `WAY=edit` still failed. There the old file is unpacked and then edited, all while the node is stopped. That was [fixed later](old-file-lifts-later-bars.md).
