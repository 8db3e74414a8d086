# Cohorts of foreign tables stayed stale

A tester of 0.5.0 found it (`postgres_foreign_tables_stay_stale`). After the warehouse was corrected, a study gave +0.111 for -0.1.

**Cause.** The version was the local server's transaction counter, which no foreign write moves.

**Fix.** A schema with a view, a foreign table or a row policy has no known version, and nothing from it is reused. Any other's is taken inside the read, with the server's start time, so a rebuilt server differs too.

**Test.** `test_no_cohort_of_a_foreign_table_is_reused` in `tests/data/omop/test_postgres.py`.
