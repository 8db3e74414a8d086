# An unused DTDATE column stopped a site

Found by a model tester of the connectors. Script: `sas_dtdate_crash`.

- **How it showed.** OverflowError, with a patient's timestamp in its text.
- **Cause.** pyreadstat took the seconds for days, and only some kinds of exception became a TableError.
- **Fix.** As in [stata-date-formats](stata-date-formats.md). Any reader's exception is now a TableError; see
  [node-log-quotes-a-row](node-log-quotes-a-row.md).
- **Test.** `tests/data/sources/test_display_formats.py`
- **Cost.** None.
