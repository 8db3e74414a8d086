# A rare `ER-/PR+` or `AB negative` in a list was refused as a misspelling

Found by a model tester of the clients and connectors. Script: `rare_receptor_still_refused`.

- **How it showed.** `receptor IN ('ER+/PR+', 'ER+/PR-', 'ER-/PR+')` got "Did you mean 'er-/pr-'?" when the last was too rare to be registered. 0.3.0 ran it.
- **Cause.** Only digits and Roman numerals told two like values apart.
- **Fix.** So do signs, lone letters and `ab`, where both values have some.
- **Test.** `tests/study/test_spelling.py`.
- **Cost.** A slip in such a letter passes, like one that resembles no known value.
