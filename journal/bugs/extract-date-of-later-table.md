# A result gave a later table's date

Found by a model tester of the coordinators, in `extract_date_of_later_table`. [The entry on planning](outsider-shapes-study.md) has the cause, the fix and the test.
