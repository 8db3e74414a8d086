# A schema that was swapped during a build mixed two releases

**Found by** a tester (`postgres_schema_swap_mixes_releases`). It is in 0.5.0 too. The result was 0.002 for -0.1.

**Cause.** PostgreSQL resolves names in its latest catalogue. The check that each table read was the snapshot's compared its name, but not its schema's.

**Fix.** It compares both, for flat queries too.

**Test.** `test_a_schema_that_is_swapped_meanwhile_is_read_again`.
