# `time_zone` did nothing to times in UTC with no Z

**Found by** a tester (`time_zone_ignored_without_suffix`). The result was -0.064 for -0.092. No release had the setting.

**Cause.** Such cells cannot show whether they are local, and were taken to be.

**Fix.** [One model of stored times](../what-a-stored-time-means.md). The hospital is asked if the study would differ, and answers under `times`.

**Test.** `test_the_hospital_is_asked_where_two_readings_differ`, `test_evenings_in_utc_are_asked_about_and_then_keep_their_day`.
