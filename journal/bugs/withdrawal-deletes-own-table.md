# `site withdraw` deleted a hospital's own extract

Found by a model tester of the hospital's controls. Script: `withdraw_deletes_own_table`.

- **How it showed.** An extract kept in the home's `data` folder was gone. 0.3.0 leaves it.
- **Cause.** Our fix for copies that outlasted a withdrawal emptied the whole folder.
- **Fix.** Only what the node makes is deleted, by name.
- **Test.** `test_a_withdrawal_deletes_only_the_sites_own_copies_wherever_they_are_linked`
- **Cost.** None.
