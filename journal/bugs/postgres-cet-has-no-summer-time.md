# PostgreSQL read CET with no summer time

**Found by** a tester (`postgres_cet_has_no_summer_time`). Summer's midnights moved a day back: -0.083 for -0.098. No release had it.

**Cause.** `AT TIME ZONE` takes a name for an abbreviation, a fixed offset, before it looks for a zone.

**Fix.** The server gives instants, and the code that reads files puts them on the stated clock. The zone's name no longer reaches the server.

**Test.** `test_a_zone_named_like_an_abbreviation_has_its_summer_time`.
