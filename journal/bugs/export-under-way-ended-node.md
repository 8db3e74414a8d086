# An export that was under way ended the node

A tester of 0.7.0 found it (`restart_during_export_ends_node`, `parallel_export_crashes_omop_node`).

**Cause.** A start raised any fault of a source that existed. And two Parquet parts that had just been opened have the same bytes, so one was read to tell whether it was a copy.

**Fix.** Only a first start, or one that was told to load, stops for a fault. Equal files that cannot be read are left to their reader, and a library's error in a load is a `TableError`.

**Test.** `test_a_node_that_starts_while_its_file_is_written_finishes_what_it_began`, `test_two_parts_that_have_just_been_opened_are_waited_for`.
