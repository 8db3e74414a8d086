# An old export named `_1` was merged into its table

**Found by** a tester (`omop_renumbered_backup_read_as_part`). It was in no release. The result was +0.018 for -0.1.

**Cause.** A copy was known by its whole rows, and each export numbered its rows afresh.

**Fix.** A first fix asked about a second part 0 or 1, which left an old export named `_2` (W65). Now the oldest and newest files of any table, in a folder or not, are compared with the rest by the fields that studies read,
for a sample of people. So names, formats, row ids and order do not matter. It costs up to two more scans of each version of a table that has parts. An export in which most records differ is still taken for a part.

**Tests.** `test_an_earlier_export_is_known_by_its_records`, `test_numbered_files_that_are_not_plainly_a_whole_table_are_asked_about`.
