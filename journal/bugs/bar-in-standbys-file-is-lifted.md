# An edit lifted a standby's bar that the edited file had never named

**Found by** a tester: `bar_in_standbys_file_is_lifted`. A column was barred on the standby while the other machine barred every column. When that pause ended, 11 summaries left.

**The cause.** A file that allowed less than another machine's policy was taken to show all of that policy's restrictions.

**The fix.** An edit may change another machine's policy only once the file has allowed all that this policy does.

**Test:** `test_an_edit_lifts_no_bar_that_another_machine_added_while_the_file_allowed_less`.

The script's `WAY=both` still failed. There a person takes the bar out of one of two like files. That was [fixed later](old-file-lifts-later-bars.md).
