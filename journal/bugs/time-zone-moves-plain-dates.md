# `time_zone` moved plain dates back a day

**Found by** a tester (`time_zone_moves_plain_dates`). It was in no release. The result was 0.177 for 0.

**Cause.** Dates that were saved as midnight in UTC were taken for instants.

**Fix.** A column of midnights on its own clock holds dates, as in a flat table. Files and PostgreSQL now share that decision.

**Test.** `test_a_stated_zone_moves_no_column_of_midnights`, for each.
