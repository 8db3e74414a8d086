# A note with many commas refused a sound file

Found by a model tester of the connectors. Script: `csv_note_refused`.

- **How it showed.** "A quote in row 702 takes in the rows after it."
- **Cause.** Commas were only counted.
- **Fix.** As in [csv-stray-quote-footer](csv-stray-quote-footer.md). A last row of the category "total", and a cell of
  over 131,072 characters, no longer refuse a file either.
- **Test.** `tests/data/sources/test_formats.py`
- **Cost.** None.
