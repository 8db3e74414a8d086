# A date under `missing` matched only its own spelling

Found by a model tester of the connectors. Script: `missing_date_in_csv`.

- **How it showed.** `1900-01-01 00:00:00` stayed a date, which gave -0.070 for -0.1.
- **Cause.** Dates read from text were not checked against the list, and the list took only ISO dates.
- **Fix.** Both sides are read as dates, and a listed day covers all of its times.
- **Test.** `tests/data/sources/test_dates.py`
- **Cost.** None.
