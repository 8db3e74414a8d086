# Putting the latest disks back stopped the network again, if anyone had read from the old ones

**Found by** a model tester of the ledger, in `latest_disks_back_stops_again`. [The marks](old-disks-lose-silently.md) had caused it.

**The cause.** A mark named the ledger's last record, whatever it was. Old disks write some by themselves, such as a study's age, and the latest disks lack those.

**The fix.** A mark names only a submission, a stage that is not pending, a site's record, an export, or a revocation that was not repeated from a home. An era has no mark until it has such a record,
since old disks from before an upgrade also make [a notice](disks-from-before-a-restore.md) by themselves.

**What remains.** A version that the old disks published counts, as it should. So does a withdrawal that a home repeated to them, if it has another number than on the latest disks.

**Test:** `test_whoever_only_read_from_an_old_disk_does_not_stop_the_latest_one`.
