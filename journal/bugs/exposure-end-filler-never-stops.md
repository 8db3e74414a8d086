# An end date of 9999-12-31 made treatment last for ever

**Found by** a tester (`exposure_end_filler_never_stops`). It is in 0.5.0 too. A study on treatment gave -0.123 for -0.262.

**Cause.** Dates that stand for unknown were recognised only at a record's start.

**Fix.** Such an end gives way to the days' supply. With no supply it may mean that the record is still open. So it is counted as a loss, and asked about, if most patients have one, or if it is a visit that another has followed.

**Test.** `test_an_end_that_stands_for_unknown_gives_way_to_the_supply_or_is_asked_about`.
