# A machine that was replaced from an old copy of the authority erased all three

**Found by** a model tester of the operator's tools, with `replacement_from_old_authority_erases_all`: 9 of 9 copies lost, by documented steps alone.

**The cause.** The grant listed c1 alone, and a restored store takes its voters from that list. It then overruled the others, as in [old-data-folder-erases-all](old-data-folder-erases-all.md).
Accepting an earlier grant also overwrote a later `network.toml`.

**The fix.** Besides the rule on rivals, `restore` takes a later list from the backup, and `enrol accept` keeps a later list of the same authority. It costs nothing.

**Tests:** `test_a_backup_restored_under_an_old_list_of_one_overrules_nobody` forces the race. `tests/coordinator/test_restoring.py` has the two lists.
