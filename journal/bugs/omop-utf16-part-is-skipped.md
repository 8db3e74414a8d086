# A second file of a table was passed over if it was in UTF-16

**Found by** a tester (`omop_utf16_part_is_skipped`). The result was -0.056 for -0.1.

**Cause.** A file counted as another table unless its first line, in UTF-8, named this one's columns. So a title, a missing header or another format hid it too.

**Fix.** The burden is reversed: a file that is named for a table is passed over only if it shows other columns, or is marked as a copy. A spreadsheet or archive cannot show that, so it is asked about, unless it is dated or has the very name of a file that is read. A file whose name holds no table's name is still not looked at.

**Test.** `test_no_file_that_may_hold_a_table_s_rows_is_passed_over`.
