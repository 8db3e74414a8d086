# SAS and Stata dates with a display format were plain numbers

Found by a model tester of the connectors. Script: `stata_date_formats`.

- **How it showed.** `discharged - admitted >= 2` was in milliseconds, and gave -0.036 on 79,995 rows for -0.1 on
  33,000.
- **Cause.** pyreadstat converts a short list of exact formats.
- **Fix.** Its conversion is off. `sources/display_formats.py` converts by the format's family, with Stata's leap seconds.
- **Test.** `tests/data/sources/test_display_formats.py`, where 26 of 44 formats failed on 0.3.0, and
  `test_every_format.py`
- **Cost.** A user-defined SAS format is still a number.
- **What failed.** Making Stata's months into dates too [changed their differences to days](reading-fixes-that-broke.md).
