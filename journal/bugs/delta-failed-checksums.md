# A Delta table's damaged page was read as data

A review of 0.7.0's libraries found it (`delta_ignores_failed_checksums`): -159 for -200.

**Cause.** The `deltalake` engine verifies no page checksum.

**Fix.** Arrow first reads the wanted columns of each of the commit's files. So they are decoded twice.

**Test.** `test_a_delta_table_with_a_failed_checksum_is_refused` in `tests/data/sources/test_every_route.py`.
