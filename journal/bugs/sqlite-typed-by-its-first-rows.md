# SQLite's columns were typed by their first rows

A review of 0.7.0's libraries found that by ADBC a column that began with blanks stopped the table (`sqlite_column_blank_at_first_stops_the_table`). The test of every route then showed worse by ODBC: 12345678901234 was 1942892530, 1.5 in an `INTEGER` column was 1, text in a `REAL` column was blank, and a `BLOB` aborted the process.

**Cause.** Each of SQLite's cells has its own type. ADBC goes by the first batch, and ODBC by the declaration.

**Fix.** One pass finds each column's widest type. The second selects every cell as that type, below a row of examples.

**Test.** `test_sqlite_gives_what_was_meant` in `tests/data/sources/test_every_route.py`.
