# `site withdraw` left the copies where a folder was a link

Found by a model tester of the hospital's controls. Script: `withdraw_with_linked_folder`.

- **How it showed.** With `data/snapshots` linked to a larger disk, it waited 60 s, failed, and left the rows.
- **Cause.** `rmtree` refuses a link.
- **Fix.** Each folder is emptied, and then removed if it can be.
- **Test.** `test_a_withdrawal_deletes_only_the_sites_own_copies_wherever_they_are_linked`
- **Cost.** None.
