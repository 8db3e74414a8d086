# `predict` dropped a blank profile, and shifted the rest

Found by a model tester of the study language and clients. Script: `predict_drops_blank_line`.

- **How it showed.** Four profiles of one column gave three effects.
- **Cause.** Arrow skips empty lines.
- **Fix.** In a file of profiles with one column, an empty line is a row.
- **Test.** `tests/client/test_profiles.py`
- **Cost.** None.
