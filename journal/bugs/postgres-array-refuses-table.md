# An unused array refused the table

Found by a model tester of the connectors. Script: `postgres_array_refuses_table`.

- **How it showed.** "The PostgreSQL query failed: extension".
- **Cause.** The driver cannot give arrays of every type.
- **Fix.** The server sends an empty value in an array's place, and the column is set aside.
- **Test.** `tests/data/sources/test_postgres.py`
- **Cost.** None.
