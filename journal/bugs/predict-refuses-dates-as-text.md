# `client.predict` refused dates given as text

A lead of the clients.

- **Found by.** The list of known bugs.
- **How it showed.** A frame from `pd.read_csv` was refused, though `fedeffect predict` took the same file.
- **Cause.** Only the reader of files turned text into dates.
- **Fix.** A column of text that the study does not hold as codes is read by the same function. A date that could be read in two ways is still refused.
- **Test.** `tests/client/test_profiles.py`: `test_a_frame_may_hold_dates_as_text`.
