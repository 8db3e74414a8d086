# An unused column moved another's dates

A tester found it before any release had it (`unused_column_moves_dates`). A cohort had 2,246 rows for 4,081.

**Cause.** A row's instants were rewritten onto one clock.

**Fix.** Dates stay on their own clocks. Their offsets are kept, and apply only where two instants meet.

**Test.** `test_another_column_s_zone_moves_no_date` in `tests/data/sources/test_as_meant.py`.
