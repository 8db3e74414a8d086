# An old disk from the day of a growth erased the others after a power cut

**Found by** a model tester of the operator's tools, with `old_disk_erases_grown_network`: 216 of 261 reads denied an estimate, and c2 and c3 lost 6 of 6 copies.

**The cause.** The list of veterans is in the home, so it was as old as the data. c1 began an epoch alone, became trusted, and proposed itself as the only source.

**The fix** and its cost are in [old-data-folder-erases-all](old-data-folder-erases-all.md). c1 now waits 30 s for those who are announced, and they tell it that they have voted. It cannot wait for
good: a lone coordinator must be able to restart while a growth is only announced. The script now gives 0 denials in 288 reads.

**Tests:** the two `test_an_old_disk_*` in `tests/simulation/test_wrong_disks.py`.
