# `[codes]` ignored "N/A" and ""

Found by a model tester of the connectors. Script: `codes_for_blank_words`.

- **How it showed.** `"N/A" = 0` left those outcomes blank, which gave -0.131 for -0.1.
- **Cause.** Cells were blanked before they were recoded.
- **Fix.** Listed codes come first, and `missing` applies to the rest. `""` matches an empty cell of any type. Wholly
  blank rows are found before recoding, so they are still dropped.
- **Test.** `tests/data/sources/test_every_format.py`
- **Cost.** None.
