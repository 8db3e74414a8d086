# The methods said that death competes where none is recorded

One of the untrue sentences.

- **Found by.** The list of known bugs.
- **How it showed.** The same report's warning denied it.
- **Cause.** The protocol is worded from the study alone, before any site answers.
- **Fix.** It states the rule with its condition. The warning names the hospitals that do not meet it.
- **Test.** `tests/console/test_true_sentences.py`: `test_the_methods_claim_no_more_of_the_tables_than_is_known`.
