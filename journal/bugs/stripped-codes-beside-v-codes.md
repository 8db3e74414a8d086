# Codes that had lost their zeros were missed if the column also had a V code

Found by a model tester of the clients and connectors. Script: `excel_codes_beside_v_codes`.

- **How it showed.** A spreadsheet made 038.9 into 38.9, and left V58.61. `IN ('038.9', '428.0', '486')` gave -0.077 (-0.084 to -0.070) for -0.1.
- **Cause.** A column counted as having been numbers only if every value was a numeral. A spreadsheet converts cell by cell.
- **Fix.** Only the values without letters are judged. The widths for a `LIKE` are theirs too, or E849 would have padded 486 to 0486.
- **Test.** New cases in `test_meant_conditions.py`.
- **Cost.** None.
