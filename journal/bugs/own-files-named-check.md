# A hospital's own `check-ups` folder was deleted

Found by a model tester of the fixes to tables and sites. Script: `own_check_file_blocks_withdrawal`.

- **How it showed.** In `data`, that folder was swept, and a file `check-list.txt` made a withdrawal fail with the copies left.
- **Cause.** Anything that began with `check-` was taken for what `site check` leaves.
- **Fix.** Only a folder with exactly such a name as `tempfile` makes is. Two tests' stand-in folders were renamed to suit.
- **Test.** `test_a_hospitals_own_files_are_not_taken_for_a_checks`
- **Cost.** None.
