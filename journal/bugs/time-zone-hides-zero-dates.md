# A western zone made a date of the timestamp 0

**Found by** a tester (`time_zone_hides_zero_dates`). It gave -0.074 for -0.1, with no warning.

**Cause.** The instant was moved to 31 December 1969 before undated records were looked for. The same befell dates under `missing`, and columns or servers that are themselves on a western clock.

**Fix.** An instant that is a filler's midnight in UTC keeps that date on every clock. A PostgreSQL source with no `time_zone` does so for the usual fillers, but reads those under `missing` on the server's clock.

**Test.** `test_a_western_zone_moves_true_instants_but_no_filler`, `test_the_timestamp_zero_is_no_date_on_a_western_server`.
