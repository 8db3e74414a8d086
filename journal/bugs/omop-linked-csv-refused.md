# A linked CSV file was read as Parquet

A tester of 0.5.0 found it (`omop_linked_csv_refused`). A `person.csv` that linked to a file with no suffix stopped the site.

**Cause.** Links were resolved before the reader was chosen.

**Fix.** A part keeps its own name. Only the path that DuckDB scans is resolved.

**Test.** `test_a_column_may_be_a_partition_s_key_and_a_file_a_link` in `tests/data/omop/test_every_form.py`.
