# Two stray quotes swallowed 12,000 OMOP records

A tester of 0.5.0 found it (`stray_quotes_swallow_records`). Risks fell by 60%.

**Cause.** The check for stray quotes was only in the reader of flat tables.

**Fix.** There is one reader of CSV files, `data/sources/delimited.py`.

**Test.** `test_stray_quotes_swallow_no_records` in `tests/data/omop/test_every_form.py`.
