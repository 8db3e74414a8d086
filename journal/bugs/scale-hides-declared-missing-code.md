# A scale hid a code for unknown

A tester of 0.5.0 found it (`scale_hides_declared_missing_code`). 999 hours was read as 41.6 days: -1.13 for -2.

**Cause.** The snapshot holds scaled values, and the dictionary and the search for codes looked for 999 among them.

**Fix.** The snapshot keeps each column's `Origin`. Declared and suspected codes are sought among the numbers that the hospital wrote. A declared code that is an ordinary value in the hospital's units, as 99 micromoles is, stays a value.

**Test.** `test_a_declared_code_is_blank_whatever_the_scale` and the two after it in `tests/data/sources/test_as_meant.py`.
