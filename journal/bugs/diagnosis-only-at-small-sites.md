# Large sites drowned a diagnosis that only small sites have

**Found by** a model tester of borrowing, in `diagnosis_only_at_small_sites`. It has the cause, the fix and the test of [the rare confounder](rare-confounder-small-sites.md).
On three seeds, 1 to 4 of the 40 small sites' own intervals then missed, where 8 to 23 had.
