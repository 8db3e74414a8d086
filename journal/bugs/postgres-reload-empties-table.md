# A reload in one transaction read as an empty table

A tester of 0.5.0 found it (`postgres_reload_empties_table`). A confounder's table looked empty: 0.195 for 0. A flat table lost a partition in the same way, which has no script.

**Cause.** `TRUNCATE` is not safe for a snapshot that was taken before the table was locked.

**Fix.** `postgres.read_only` ends every read by comparing the tables that it has locked with those of its snapshot. If one was truncated, remade or swapped, nothing from that read counts, a refusal included.

**Test.** `test_a_table_that_is_reloaded_meanwhile_does_not_pass_for_empty` in `tests/data/omop/test_postgres.py`, and `test_a_partition_that_is_reloaded_as_the_read_begins_is_not_lost` in `tests/data/sources/test_postgres.py`.
