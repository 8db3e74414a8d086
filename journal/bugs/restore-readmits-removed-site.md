# A backup from before a removed site had joined let it back in

Found by a model tester of the fixes to restores and membership. Script: `restore_readmits_removed_site`.

- **How it showed.** The running node registered again, with no restart.
- **Cause.** Any answer that did not say "removed" ended its wait, even one that knew nothing of the site.
- **Fix.** Only a later record ends it.
- **Test.** `test_a_removal_outlasts_a_backup_from_before_the_site_joined_but_not_a_rejoining`
- **Cost.** None.
