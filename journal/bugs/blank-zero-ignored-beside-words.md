# `blank = "zero"` did nothing in a column with any word

**Found by** a tester (`blank_zero_ignored_beside_words`).

**How it showed.** With a flag of Y, N and blank, `hospice <> 'Y'` had 8,040 rows of 18,000, and gave 0.003 for -0.111.

**Cause.** Zero could only be spelt as a numeral, and nothing checked that the declaration had been applied.

**Fix.** `zero_among` says how a column spells zero: its numeral, its word for no, or the opposite of its word for yes. The table, the plan and predictions all use it.
If there is no one spelling, a site refuses a study whose conditions read the column. A profile's blank takes the study's spelling, whatever the other profiles hold.

**Test.** The first four in `tests/cohort/vetting/test_column_meanings.py`.
