# A data folder from a restore drill erased everything since the backup

**Found by** a model tester of the operator's tools, with `drill_folder_erases_network`: 6 of 9 copies lost.

**The cause.** An adopted ledger kept its parent's name and only extended its timeline. The two sound stores counted for it as ancestors, so one store beat two.

**The fix.** `restore --adopt` gives the ledger its new network's name, so the folder is refused as foreign. A drill on cloned homes has the same authority, so a descendant must also have been sealed by a majority
([old-data-folder-erases-all](old-data-folder-erases-all.md)).

**The cost.** After a change of authority, `--adopt` must be given on every machine or on none, or the restored stores have two names. A clone's folder makes a cold start wait until it is moved away.

**Tests:** `test_a_copy_that_went_on_elsewhere_is_no_descendant`, and `test_an_adopted_ledger_takes_its_new_networks_name`.
