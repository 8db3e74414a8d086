# A site that waited for its query outlived SIGTERM

Found by a model tester of the connectors. Script: `postgres_blocked_sigterm`.

- **How it showed.** It still ran after 35 s. It now ends in 1 s.
- **Cause.** Nothing ended the query.
- **Fix.** As in [locked-database-stops-begun-study](locked-database-stops-begun-study.md). A node that is stopping also
  cancels any query.
- **Test.** `tests/data/sources/test_postgres.py`
- **Cost.** None.
