# `blank = "zero"` skipped a flag that was stored as text

A tester of 0.5.0 found it (`blank_is_zero_skips_text_flag`). `hospice = 0` lost half of the cohort: -0.028 for -0.111.

**Cause.** The entry was applied only to numbers.

**Fix.** It applies to numerals in text too.

**Test.** `test_a_blank_that_is_declared_zero_is_zero_in_any_type` in `tests/data/sources/test_as_meant.py`.
