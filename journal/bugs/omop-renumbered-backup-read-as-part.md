# An old export named `_1` was merged into its table

**Found by** a tester (`omop_renumbered_backup_read_as_part`). It was in no release. The result was +0.018 for -0.1.

**Cause.** A copy was known by its whole rows, and each export numbered its rows afresh.

**Fix.** The table's own file is part 1, so another part 0 or 1 is asked about. **An old export named `_2` with new ids is still taken for the second part** (W65). Comparing only the columns that are read would close that.

**Test.** `test_numbered_files_that_are_not_plainly_a_whole_table_are_asked_about`.
