# The terminal dropped the sign from an arm called <65

A lead, with no script.

- **Found by.** The list of known bugs.
- **How it showed.** The heading read "65".
- **Cause.** Every leading sign was taken for a mark of alignment.
- **Fix.** Only the first is.
- **Test.** `tests/console/test_true_sentences.py`: `test_the_terminal_keeps_the_sign_in_an_arms_name`.
