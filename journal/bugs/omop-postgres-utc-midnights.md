# A western server moved OMOP dates a day back

**Found by** a tester (`omop_postgres_utc_midnights`). The result was +0.067 for -0.1, in 0.5.0 too.

**Cause.** The server cast each `timestamptz` to its own clock, and midnights were sought only there.

**Fix.** [One model of stored times](../what-a-stored-time-means.md). The server only states the instant.

**Test.** `test_midnights_in_utc_are_dates_on_a_server_in_any_zone`.
