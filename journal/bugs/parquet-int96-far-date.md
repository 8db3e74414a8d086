# Spark's 9999-12-31 was read as 1816

Found by a model tester of the connectors. Script: `parquet_int96_far_date`.

- **How it showed.** The never-treated passed `first_dose - admitted <= 2`, which gave -0.071 for -0.1.
- **Cause.** Arrow reads INT96 as nanoseconds, which overflow after 2262.
- **Fix.** It is read as microseconds.
- **Test.** `tests/data/sources/test_dates.py`
- **Cost.** None.
