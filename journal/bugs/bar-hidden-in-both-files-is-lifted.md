# A standby's bar was lifted if both files had already shut the column out

**Found by** a tester: `bar_hidden_in_both_files_is_lifted`.

**The cause.** A bar on a column that no list allows changes nothing yet. So the two policies were alike, and an edit of one ended both.

**The fix.** A file does not adopt a policy that bars by name a column which the file only leaves out.

**Test:** `test_an_edit_lifts_no_bar_that_another_machine_added_while_both_barred_everything`.

A bar that both files named could still be lifted on one machine. That was [fixed later](old-file-lifts-later-bars.md).
