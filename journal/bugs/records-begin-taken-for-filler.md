# The first day of the records was taken for a filler

A tester found it before any release had it (`records_begin_taken_for_filler`). Every site was refused.

**Cause.** Its distance was measured from the median date.

**Fix.** It is measured from the nearest ones.

**Test.** `test_the_day_on_which_records_begin_is_no_filler` in `tests/data/sources/test_as_meant.py`.
