# A DuckDB query had 256 MiB, whatever the policy

Testers of 0.7.0 found that a join of 4 million rows failed (`duckdb_query_runs_out_of_memory`), and so did 1,200 columns (`duckdb_wide_table_runs_out_of_memory`).

**Cause.** The limit was a constant, with no folder to spill to.

**Fix.** The query has a share of `memory_mb`, spills within `disk_mb`, and gives shorter batches of a wide table. If that is too little, the error names both settings.

**Test.** `test_a_duckdb_query_spills_what_its_memory_cannot_hold` and `test_a_wide_duckdb_table_has_the_policy_s_memory` in `tests/data/sources/test_every_route.py`.
