# A second export passed if it was stamped or reordered

**Found by** a tester (`second_export_passes_if_rows_differ`). It is in 0.5.0 too. 40,000 patients were read as 80,000.

**Cause.** Two runs' files were compared by their first 4,096 whole rows.

**Fix.** They are compared as sets of rows, against what two sets of patients would share by chance. Columns that number the rows, or in which the runs share no value, are left out. Asking about any two runs would refuse tables that grow by appending. Only 262,144 rows of a run's partition are read, so a far larger one that is also shuffled can pass.

**Test.** `test_a_second_export_is_known_in_any_order_and_with_any_stamp`.
