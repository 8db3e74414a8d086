# A western server made a date of a listed blank

**Found by** a tester (`postgres_zone_voids_missing_date`). The result was +0.010 for -0.1. No release had it.

**Cause.** The cell was put on the server's clock before it was compared with `missing`. Only the OMOP reader also looked in UTC.

**Fix.** [One model of stored times](../what-a-stored-time-means.md). Both readers now blank a cell in `zones.read`, on either clock.

**Test.** `test_a_server_in_any_zone_gives_that_table`.
