# A study published without a partition that was being rewritten

A tester of 0.5.0 found it (`folder_partition_being_rewritten`). It gave 0.011 for -0.1.

**Cause.** A partition with no visible file passed for an empty one.

**Fix.** `folders.walk`, which lists flat and OMOP folders, waits for such a partition, and for a folder with Spark's `_temporary`, unless `_SUCCESS` marks it as finished.

**Test.** `test_a_partition_that_is_being_written_is_waited_for` in `tests/data/sources/test_as_meant.py`.
