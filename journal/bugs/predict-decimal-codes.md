# `predict` lost codes with decimals

Found by a model tester of the study language and clients. Script: `predict_decimal_codes`.

- **How it showed.** 401.9 and 518.81 had no effect unless the file also held a code with a letter.
- **Cause.** Such a file is read as numbers; see [decimal-codes-not-adjusted](decimal-codes-not-adjusted.md).
- **Fix.** That fix, and a column that was text in the study is read as text, so 250.0 and 250.00 stay apart.
- **Test.** `tests/client/test_profiles.py`
- **Cost.** None.
