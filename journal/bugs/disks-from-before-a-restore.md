# Disks that went back to before the last restore or upgrade told nobody

**Found by** the project's developers, as what was left of [the marks](old-disks-lose-silently.md).

**The cause.** Such disks lack the key that seals the members' marks. A mark that would not open was taken for one that a restore had ended.

**The fix** (`cluster/eras.py`). Each mark comes with a notice of its era: its name and rank, signed by a coordinator, with that one's certificate. Any disk can check that against the root. A notice of a higher rank, or another
notice of the ledger's own era, stops the network as a lost record does.

| Choice | Why |
|---|---|
| A rank, and not the era's ancestors | A restore from an old backup leaves out later eras on purpose. Its ledger looks just like an old disk's, but for the time at which its era began |
| The time, or one more than any rank in the home or the ledger | A restore in the same second, or after a fast clock, still outranks the last |
| The ledger keeps the notice that stopped it | So backing it up and restoring it always ends the stop, whatever the clocks say |
| The first era has rank 0 | An old disk from before an upgrade makes its notice later than the members' |

**The cost.** A mark grows from about 120 to about 900 bytes, each way on every call. A ledger that is founded anew under the same authority stops once a former member calls, until it is backed up and restored.

**What remains.** If every machine is new, the backup is from before the last era, and the clocks are behind that era's start, a sound restore stops once and must be repeated.

**Tests:** `test_a_disk_from_before_the_last_restore_is_noticed_and_a_further_restore_is_not`, `test_a_disk_from_before_the_first_mark_is_noticed`, and `tests/coordinator/test_eras.py`.
