# A column of notes took six times its size to read

Found by a model tester of the sites. Script: `notes_column_exceeds_memory`.

- **How it showed.** 2,586 MiB for a file of 41 MiB. It now takes 371 MiB.
- **Cause.** All Parquet text was read into a dictionary, which grew over the row group and came with each piece.
- **Fix.** Only text that the file holds in small dictionaries is read so. Other pieces are limited to about 16 MiB, and
  nested columns are not read.
- **Test.** `tests/data/sources/test_unused_columns.py`
- **Cost.** None.
