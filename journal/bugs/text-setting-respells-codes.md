# `text` respelt codes that were stored as numbers

Found by a model tester of the clients and connectors. Script: `text_setting_respells_codes`.

- **How it showed.** 428.0 became '428', and Stata's 410.1 '410.1000061035156', so IN found no event: -0.066 for -0.1.
- **Cause.** Arrow's cast spelt them, and text was compared letter by letter.
- **Fix.** As in [long-codes-as-text](long-codes-as-text.md) and
  [decimal-codes-not-adjusted](decimal-codes-not-adjusted.md).
- **Test.** `tests/data/sources/test_formats.py` and `tests/cohort/vetting/test_meant_conditions.py`
- **Cost.** None.
