# A SQLite table named `n` could not be read

**Found by** a tester, who ran twelve queries through this code and 0.7.0, which read it. There is no outside script.

**Cause.** The reader wraps the query in `WITH n(...)`, and SQLite took the table's name for that one.

**Fix.** The wrapper is named `fedeffect_rows`. **Test:** `test_a_sqlite_table_may_have_a_short_name`.
