# A stated extract date followed the path to new rows

Found by a model tester of the clients and connectors. Script: `extract_date_stale_after_new_path`.

- **How it showed.** New rows in a file of a new name were shown with the old date.
- **Cause.** Any change of the settings was taken to explain a new version.
- **Fix.** Where the table is no longer counts as a setting, and another number of rows always means other rows.
- **Test.** `tests/site/tables/test_snapshots.py`
- **Cost.** None.
- **What failed.** New rows of the same number, which come together with a change of the mapping or with this upgrade,
  still kept the stated date: see [extract-date-with-new-mapping](extract-date-with-new-mapping.md).
