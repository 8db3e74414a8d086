# A removed site came back with no restart, in three ways

Found by a model tester of the fixes to restores and membership. Script: `standby_undoes_removal`.

- **How it showed.** With a standby; after a restore had renumbered its registration (`removal_after_restore_undone`); and if it had started without its table (`stuck_site_undoes_removal`).
- **Cause.** A node took a removal for its own only if it followed the record that this node had written.
- **Fix.** It must follow the last record that the node saw, whoever wrote that.
- **Test.** `test_a_removal_holds_after_a_restore_has_renumbered_the_registration`. So do `test_a_removal_holds_when_it_follows_a_standbys_registration` and `test_a_removal_holds_for_a_site_that_started_without_its_table`.
- **Cost.** None.
