# One timed row made 90 days 89.96

**Found by** a tester (`one_timed_row_makes_dates_instants`). The result was -0.073 for -0.1. No release had it.

**Cause.** Any cell with a time of day made its whole column one of instants. In Santiago, one day a year begins at 01:00.

**Fix.** [One model of stored times](../what-a-stored-time-means.md). A date has no offset, and is the first instant of its day. Among many times, two midnights are still whole days apart, row by row.

**Test.** `test_no_share_of_timed_rows_shortens_the_days_between_midnights`.
