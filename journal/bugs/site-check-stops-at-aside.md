# `site check` stopped at a column that was set aside

Found by a model tester of the connectors. Script: `site_check_stops_at_aside`.

- **How it showed.** It exited with 2, and gave none of its findings.
- **Cause.** It read every allowed column.
- **Fix.** It skips those columns, which its notes name.
- **Test.** `tests/data/sources/test_unused_columns.py`
- **Cost.** None.
