# A restore loses the denial of a site that joined after the backup and was removed: still open

Found by a model tester of the fixes to withdrawals. Script: `removed_newcomer_denial_lost`, which **still fails**.

- **How it showed.** Such a site denied a column and stopped. After the restore, its standby answered for that column, in 2 of 2 runs.
- **Cause.** The homes keep its policy, but write a removal again only for a site that the restored ledger knows.
- **Not tried.** Writing it for any site. Each earlier change to these rules caused another bug, and there was no time for a tester.
- **Test.** `test_a_removed_sites_policy_is_written_again_to_a_ledger_from_before_it_joined`, an expected failure. It asks the rule directly, and runs no nodes.
