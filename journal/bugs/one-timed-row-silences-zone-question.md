# One timed row silenced the question about the zone

**Found by** a tester (`one_timed_row_silences_zone_question`). The result was -0.064 for -0.098, in 0.5.0 too.

**Cause.** Any time made a column of dates one of times in UTC, and two such columns were not tried.

**Fix.** They are now left untried only if both mostly have times. So plain dates in under half of a column still draw no question.

**Test.** `test_one_timed_row_among_dates_silences_no_question`.
