# The OMOP example took quadratic time

Found by a model tester of the connectors. Script: `omop_query_quadratic`.

- **How it showed.** 5.5 s for 3,000 stays and 50.8 s for 12,000. They now take 0.19 s and 0.43 s.
- **Cause.** The stays were materialized, and scanned for each row.
- **Fix.** `NOT MATERIALIZED`.
- **Test.** `tests/data/sources/test_postgres.py` checks the plan.
- **Cost.** It needs PostgreSQL 12.
