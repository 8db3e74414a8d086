# Identifiers that a spreadsheet had rounded merged patients

Found by a model's reading of the project's own records. Script: `excel_ids`.

- **How it showed.** 5,000 patients shared 21 values such as 1.23457E+12. The study was refused for too few patients,
  and the identifier was not named.
- **Cause.** Any text served as an identifier.
- **Fix.** A table is refused if its identifier repeats, and over 10 rows hold a long number that lacks its last digits,
  as text or in a double.
- **Test.** `tests/site/tables/test_identifiers.py`
- **Cost.** None.
- **What failed.** Refusing every exponent would refuse R's exact 1e+05.
