# Zones had no summer time after 2037

**Found by** a tester, as a lead: `time_zone` was an hour out in 2040.

**Cause.** Arrow reads only a zone's listed changes, and not the rule that follows them.

**Fix.** `data/sources/zone_rules.py` takes offsets from Python's `zoneinfo`.

**Test.** `test_times_that_are_saved_in_any_way_give_one_table`, about half of whose tables are of 2039 and 2040.
