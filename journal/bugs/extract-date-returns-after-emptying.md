# A stale extract date came back once `data` was emptied

Found by a model tester of the clients and connectors. Script: `extract_date_after_emptying`.

- **How it showed.** Rows of 2027-01-07 were shown as of 2025-03-01.
- **Cause.** Only the snapshots remembered which rows the date had been stated for.
- **Fix.** `record/extract-dates.json` does too. It has hashes, counts and dates, and no value.
- **Test.** `test_a_stale_extract_date_does_not_return_once_the_snapshots_are_lost`
- **Cost.** None.
