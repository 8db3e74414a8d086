# A study that an upgrade restarted gave old rows a new date

Found by a model tester of the operator's tools, in `upgrade_dates_old_rows_as_new`. [The entry on planning](outsider-shapes-study.md) has the cause, the fix and the test.
