# A policy file from a backup undid a stricter one

**Found by** a tester: `settings_put_back_undo_policy`. A backup with no `decisions.json` was unpacked over a home, and 11 summaries of a barred column left.

**The cause.** Any change to the file was taken for a person's edit, and ended the policy before it.

**The fix.** The book keeps the time of the file that it last entered, and a file that is no newer ends nothing. One that is copied back with a new time is still an edit, since a person's would look the same.

**Tests:** `test_a_policy_file_that_is_put_back_beside_the_present_book_undoes_no_restriction`.

**A first version looped.** With a standby, an uncut policy came back equal but with another fingerprint (4.0 for 4), and was entered again. That had always made one needless entry, which now ended nothing, and so recurred.
The tester's other scripts showed it before it landed. `test_a_file_that_needs_no_cut_is_not_entered_again` holds the cure.

**A second kept the last time, and not the latest.** A tester's `policy_put_back_still_undoes` got past it in three ways, and `future_dated_policy_reverts_edit` had it undo a true edit.
The book now keeps the latest time that is not in the future: `test_a_file_is_put_back_if_it_is_older_than_any_that_was_seen_unless_that_was_dated_ahead`.

**A third lost bars too,** and all three gave way to [another design](../policy-in-force.md).
