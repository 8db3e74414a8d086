# One accented letter stopped a site on a WIN1252 database

Found by a model tester of the connectors. Script: `postgres_latin1_crash`.

- **How it showed.** "An unexpected fault", from a column that no study used.
- **Cause.** The client's encoding was not set.
- **Fix.** It is UTF-8. A SQL_ASCII database states no encoding, so its bytes come as they are. From any typed source,
  text that is not UTF-8 sets aside only its column.
- **Test.** `tests/data/sources/test_postgres.py` and `test_unused_columns.py`
- **Cost.** None.
