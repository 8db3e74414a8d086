# Cut files and unfinished copies passed for tables

Found by a model's reading of the project's own records, and a model tester of the connectors.

- **How it showed.** A version 5 transport file cut at a multiple of 80 bytes lost rows. A tail of zeros was read as
  patients in transport and Stata files.
- **Cause.** That version does not count its rows, and zeros are valid numbers.
- **Fix.** A transport file must end in whole rows and padding. A transport, Stata or CSV file that ends in a long run
  of zero bytes is refused. No fix is possible for a cut where a row and a record both end: the test shows that such a
  file has the bytes of a sound, shorter one. The same holds for a CSV file that is cut in its last cell, or whose
  writer has paused at the end of a row.
- **Test.** `tests/data/sources/test_formats.py`
- **Cost.** None.
