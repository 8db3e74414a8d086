# A stray quote and a footer hid nine rows in ten

Found by a model tester of the connectors. Script: `csv_stray_quote_footer`.

- **How it showed.** 8,003 of 80,000 rows were read, and gave +0.006 for -0.09.
- **Cause.** The check wanted a row's separators for every line break in a cell, and the footer had none.
- **Fix.** If any cell has a line break, `sources/stray_quotes.py` parses the file strictly. It refuses a quote over
  several lines that is never closed, is closed within a cell, or begins with two whole rows whose numbers are in like
  places.
- **Test.** `tests/data/sources/test_formats.py`
- **Cost.** Such a file is parsed twice: 1.8 s for 0.7 s, on 1M rows of 13 columns, once, on a busy machine.
- **What failed.** A strict parse alone is not enough. Two stray quotes in the last column make a well-formed file.
