# A backup in the folder was read as more patients

Found by a model tester of the connectors. Script: `folder_reads_backup`.

- **How it showed.** -0.028 on 59,995 rows, for -0.1 on 40,000.
- **Cause.** Every file was taken.
- **Fix.** A folder is refused, with the file named, if it mixes suffixes, or if a path is another's with a mark such as
  `.bak`, `old/` or ` - Copy`. Files with no suffix at all, as Hive writes them, are still read.
- **Test.** `tests/data/sources/test_folders.py`
- **Cost.** `a.parquet` beside a sound `a_new.parquet` must be renamed. A copy under an unrelated name is still read.
