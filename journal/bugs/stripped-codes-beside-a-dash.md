# One dash hid a column's lost zeros

Found by a model tester of the fixes to tables and sites. Script: `excel_codes_beside_a_dash`.

- **How it showed.** Events were missed again: -0.077 for -0.1.
- **Cause.** The fix for [stripped-codes-beside-v-codes](stripped-codes-beside-v-codes.md) passed over only values with letters.
- **Fix.** It passes over all but numerals.
- **Test.** A new case in `test_meant_conditions.py`.
- **Cost.** None.
