# By ODBC, memory grew with the table

A review of 0.7.0's libraries found it (`odbc_holds_the_whole_table_in_memory`): 2,367 MB for 1.5 million rows.

**Cause.** psqlODBC fetches all of a statement's rows before it gives one.

**Fix.** The site declares a cursor, and fetches half a million cells at a time. The script now peaks at 375 MB.

**Test.** `test_odbc_is_never_sent_a_whole_table_at_once` in `tests/data/sources/test_every_route.py`.
