# A large, shuffled second export passed

**Found by** a tester (`large_second_export_passes`). It is in 0.5.0 too. 700,000 rows were published as 1,400,004.

**Cause.** Only each run's first 262,144 rows were compared, and those of a shuffled table are mostly different ones.

**Fix.** The sample is the rows with the least hashes, which no order changes. It costs a full read of 16 columns of the runs that are compared, in bounded memory.

**Test.** `test_a_shuffled_second_export_is_known_however_long`.
