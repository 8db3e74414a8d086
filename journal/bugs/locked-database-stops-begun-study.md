# A locked table froze the whole site

Found by a model tester of the sites. Script: `locked_database_stops_begun_study`.

- **How it showed.** A begun study waited for as long as the lock, and the site showed as online.
- **Cause.** The query waited with no limit, while it held the site's turn.
- **Fix.** A query gives up after a second's wait for a lock, and the site shows as `stuck` and tries again. Connections
  have a timeout and keepalives. A site with no snapshot has no other work, so it goes on waiting.
- **Test.** `tests/data/sources/test_postgres.py`
- **Cost.** Each try holds up other tasks for a second. A query that is slow, and not locked, was mended in
  [slow-query-holds-the-site](slow-query-holds-the-site.md).
