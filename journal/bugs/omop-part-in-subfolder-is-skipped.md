# A table's part in a subfolder is passed over

**Found by** a tester (`omop_part_in_subfolder_is_skipped`). The result was -0.056 for -0.1, in 0.5.0 too.

**Cause.** Only the folder's own entries are looked at. Dated archives and JSON files are passed over too.

**Fix.** Not tried. A fix must not stop the sites that keep backups or raw exports in subfolders.

**Test.** `test_a_part_in_a_subfolder_of_another_name_is_asked_about`, an expected failure.
