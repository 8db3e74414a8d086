# One fixed hour passes for a neighbouring zone's midnight

**Found by** a tester (`bedtime_dose_taken_for_far_midnight`). The result was -0.064 for -0.1, in 0.5.0 too.

**Cause.** A column that is all 21:00 in Los Angeles, saved in UTC, has the very cells of New York's dates.

**Fix.** None. With `time_zone` it is read rightly. To ask would stop every sound table of local midnights in UTC, which the controls of `unused_stamp_undoes_eastern_midnights` and `omop_midnights_moved_in_some_tables` forbid.

After 0.6.0, results [list that reading as a guess](../what-a-stored-time-means.md#the-evidence-drafts-and-the-hospital-declares) until the hospital declares its zone.

**Test.** `test_one_hour_that_is_another_zone_s_midnight_is_listed_until_it_is_declared`.
