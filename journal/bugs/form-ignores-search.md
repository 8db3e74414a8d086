# A drug that was typed but not chosen was ignored

W60.

- **Found by.** The list of known bugs.
- **How it showed.** The old study ran again, under the new title.
- **Cause.** Submitting did not look at the search boxes.
- **Fix.** Words in one stop the submission, and show their matches.
- **Test.** `tests/console/test_editing.py`, in a browser: `test_a_drug_that_is_typed_but_not_chosen_stops_the_submission`.
