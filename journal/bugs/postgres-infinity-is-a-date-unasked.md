# A filler among instants escaped its question

A tester found it before any release had it (`postgres_infinity_is_a_date_unasked`). A cohort had 6,000 rows for 2,000.

**Cause.** Putting instants on one clock split the filler in two.

**Fix.** Dates are no longer rewritten.

**Test.** `test_a_filler_among_instants_on_several_clocks_is_asked_about` in `tests/data/sources/test_as_meant.py`.
