# A year of birth of 0 made patients 2,000 years old

A tester of 0.5.0 found it (`year_of_birth_zero`). Table 1 had a mean age of 81 for 62.

**Cause.** Any year was subtracted.

**Fix.** An impossible age is blank.

**Test.** `test_a_year_of_birth_that_stands_for_unknown_gives_no_age` in `tests/data/omop/test_lost_records.py`.
