# The partition dx=041 became 41

Found by a model tester of the connectors. Script: `hive_leading_zero`.

- **How it showed.** `dx LIKE '41%'` took it in, which gave -0.054 on 40,025 rows for -0.1 on 19,864.
- **Cause.** Arrow inferred the keys' types.
- **Fix.** Keys are text, and are read as CSV cells are.
- **Test.** `tests/data/sources/test_folders.py`
- **Cost.** Such a key needs a `scale` to be a number. That first [broke month=01](reading-fixes-that-broke.md).
