# Monthly rows were taken for a second export

**Found by** a tester (`monthly_appends_taken_for_second_export`). No release had it.

**Cause.** Runs had begun to be pooled, and over many months most patients repeat an event by chance.

**Fix.** Runs are pooled only in a table with no identifier. With one, a second export of many files can pass as in 0.5.0, but each patient still counts once.

**Test.** `test_a_year_of_monthly_rows_of_the_same_patients_is_read`.
