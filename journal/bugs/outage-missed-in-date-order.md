# An outage was missed in rows that were sorted by date

A tester of 0.5.0 found it (`outage_missed_in_date_order`). The same rows gave two cohorts.

**Cause.** The search began with an unordered `LIMIT`.

**Fix.** That shortcut is gone.

**Test.** `test_an_outage_is_found_in_many_rows_that_are_in_order_of_date` in `tests/data/omop/test_outages.py`.
