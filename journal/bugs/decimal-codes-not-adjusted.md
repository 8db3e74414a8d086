# Codes with decimals went unadjusted where a site held them as numbers

Found by a model tester of the study language and clients. Script: `decimal_codes_not_adjusted`.

- **How it showed.** A confounding diagnosis gave -0.012 (-0.019 to -0.006) for -0.05. It now gives -0.053.
- **Cause.** The table holds 401.9 in single precision, and the level was parsed in double. Numeric levels were also
  written to nine digits, as 401.899994, which matched no text and merged long codes.
- **Fix.** `study/codes.py` is the one rule by which a number and its text compare, for conditions, encodings and
  profiles. Text that is spelt wholly as numbers are equals what those numbers would, so `= '038.9'` finds 38.9 under
  `text` too.
- **Test.** `tests/cohort/vetting/test_meant_conditions.py` and `test_bound.py`
- **Cost.** An absent site's cohort has no bound from a column whose codes have lost the zeros that the condition
  writes.
- **What failed.** The wider match first made the bound on an absent site's cohort too low, since the bound compared the
  text exactly.
