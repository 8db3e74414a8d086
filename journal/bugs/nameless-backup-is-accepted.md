# Another network's backup from 0.1.0 or 0.2.0 was accepted

**Found by** the project's developers, and recorded as a limit in 0.3.0.

**The cause.** Those backups name no network.

**The fix.** A home notes the hash of its ledger's first study, which holds the moment of its submission. `restore` refuses a nameless backup that has studies but not that one, unless it is given `--adopt`. Asking for `--adopt` with every such
backup would have refused sound ones, and taught operators to add it.

At first it did so only at a start, which missed a home in its first run. A model tester of the ledger found that, with `nameless_backup_first_run`.

A new machine has served nothing. It refuses a backup with a study from before its authority's root was valid, as that of an older staging network has. After the authority has been replaced, a sound one needs `--adopt` there, as a named one does.

**What no fix can cover.** A younger network with the same members leaves the same records as ours would. The backup in the test that is expected to fail has the same records as the one that `test_a_store_of_format_1_opens` must accept.
The grant could list the authority's members, but that would catch only networks of other hospitals, and an old copy of the authority would then refuse sound backups.

**Test:** `test_a_backup_that_names_no_network_is_told_by_its_studies`.
