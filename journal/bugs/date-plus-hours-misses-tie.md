# A date plus hours missed the instant that it named

A tester of 0.5.0 found it (`date_plus_hours_misses_tie`). `admitted + 1/24` equalled 08:00 for nobody.

**Cause.** The sum was not rounded, as a difference of dates is.

**Fix.** It is rounded to the millisecond.

**Test.** `test_a_date_plus_hours_is_the_instant_that_it_names` in `tests/data/sources/test_as_meant.py`.
