# A change to a linked DuckDB file went unseen

A review of 0.7.0's libraries found it (`duckdb_link_hides_an_opt_out`). Deleted patients stayed in new studies.

**Cause.** The write-ahead log was looked for beside the link.

**Fix.** It is looked for beside the link's target.

**Test.** `test_a_duckdb_file_s_log_is_found_behind_a_link` in `tests/data/sources/test_every_route.py`.
