# Zoned timestamps moved day 0

A tester of 0.5.0 found it (`omop_zoned_dates_move_a_day`). Berlin's midnights were read as the day before, so prior outcomes became events: 0.176 for 0.

**Cause.** DuckDB cast the timestamp to a date in UTC, while flat tables used the column's zone.

**Fix.** Such a file goes through `data/sources/datetimes.py`, as a flat one does. Midnights whose zone the writer has replaced by UTC are recognised too, in Parquet, text and PostgreSQL.

**Test.** `test_tables_that_are_saved_in_any_way_give_one_cohort` in `tests/data/omop/test_every_form.py`.
