# The form's advice did not work

P37.

- **Found by.** The list of known bugs.
- **How it showed.** It advised `[0.05, 0.95]` and `0.5` days, and refused both. For `gender` it suggested `index_year`.
- **Cause.** The messages were written for files, or for any number.
- **Fix.** The form reads a range as a file writes it, and gives no example of a number. `gender` and an unquoted sex get the right condition. A negative count of days still gets "Expected `int` >= 0", which is terse but true.
- **Test.** `tests/console/test_true_sentences.py`: `test_the_advice_on_a_mistake_works`.
