# A Parquet part with no date column lost its records

A tester of 0.5.0 found it (`omop_part_lacks_a_column`). The effect was -0.101 for -0.2.

**Cause.** `union_by_name` filled the column with blanks, and only the union's columns were checked.

**Fix.** `data/omop/files.py` checks each part alone, and scans together only parts of the same types.

**Test.** `test_each_part_needs_the_table_s_columns` in `tests/data/omop/test_every_form.py`.
