# A bar that was dated ahead was undone by the file before it

**Found by** a tester: `bar_dated_ahead_is_undone`. 11 summaries of the barred column left.

**The cause.** The book kept no date that was in the future. So the earlier file was still the newest known, and passed for an edit when it was put back.

**The fix.** An edit must be [later than the last file's arrival](../policy-in-force.md#one-use-of-a-files-times-remains), whatever date that file bore.

**Test:** `test_a_file_that_is_put_back_lifts_no_bar_however_either_is_dated`.
