# Codes that pandas wrote as 291.0 matched nothing

Found by a model tester of the connectors. Script: `text_codes_point_zero`.

- **How it showed.** A site with 1,000 eligible patients had none, and the result covered "100% of all".
- **Cause.** Only identifiers and `[codes]` dropped the ending.
- **Fix.** A column of text drops it if every value has it. Conditions follow [the one
  rule](decimal-codes-not-adjusted.md).
- **Test.** `tests/data/sources/test_formats.py`
- **Cost.** None.
- **What failed.** Dropping it from each cell would merge the ICD-9 codes 428.0 and 428.
