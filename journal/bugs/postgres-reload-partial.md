# A half-loaded table was filed under the whole one's checksum

Found by a model tester of the connectors. Script: `postgres_reload_partial`.

- **How it showed.** A study of the complete table gave +0.010 on 19,992 rows, for -0.1 on 40,000.
- **Cause.** The checksum and the rows came from two transactions.
- **Fix.** The statement that gives the rows gives each one's hash too, and the snapshot is filed under their sum.
- **Test.** `tests/data/sources/test_postgres.py`
- **Cost.** Eight more bytes a row from the server, and one query fewer.
- **What failed.** One REPEATABLE READ transaction was the first idea, and was not built. PostgreSQL documents that a
  table truncated after such a transaction's snapshot appears empty to it.
