# Another network's backup from 0.1.0 or 0.2.0 was accepted

**Found by** the project's developers, and recorded as a limit in 0.3.0.

**The cause.** Those backups name no network.

**The fix.** At each start a home notes the hash of its ledger's first study, which holds the moment of its submission. `restore` refuses a nameless backup that has studies but not that one, unless it is given `--adopt`. Asking for `--adopt` with every such
backup would have refused sound ones, and taught operators to add it.

**What remains.** A new machine has served nothing, so it cannot tell. Nothing in such a backup names its authority.

**Test:** `test_a_backup_that_names_no_network_is_told_by_its_studies`.
