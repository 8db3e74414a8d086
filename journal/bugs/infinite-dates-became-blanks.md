# Infinite dates became blanks

It is in the list of known bugs of 0.5.0, with no script. Observation periods that ended at `infinity` were dropped, and a flat cohort lost its patients: -0.002 for -0.1.

**Cause.** Both PostgreSQL readers made such a date NULL.

**Fix.** In every format, `infinity` is 9999-12-31 and `-infinity` is 0001-01-01, so they compare as they do in the database.

**Test.** `test_infinity_comes_after_every_date` in `tests/data/sources/test_as_meant.py`, `test_an_exposure_that_ends_at_infinity_goes_on`, and `test_infinite_ends_unsigned_ids_and_zoned_dates_are_read_as_meant`. `test_each_type_is_read_as_it_is_shown` had pinned the blank, and now pins the date.
