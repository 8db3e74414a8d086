# A western server moved dates to the evening before

**Found by** a tester (`postgres_utc_midnights_move_a_day`). The result was -0.070 for -0.091. No release had it.

**Cause.** Midnights were sought only on the clock on which a cell was written, which in PostgreSQL is the server's.

**Fix.** [One model of stored times](../what-a-stored-time-means.md). Midnights are sought among instants, however they are written.

**Test.** `test_a_server_in_any_zone_gives_that_table`.
