# A report took the day of copying for that of extraction

One of the untrue sentences.

- **Found by.** The list of known bugs.
- **How it showed.** "Extracted on" a recent day, though `cdm_source` said 2019.
- **Cause.** The date is the files' own unless the hospital states one, and a result does not record which.
- **Fix.** The sentence says what the date is, and adds the release that the tables state. The date itself is unchanged.
- **Test.** `tests/console/test_true_sentences.py`: `test_the_methods_claim_no_more_of_the_tables_than_is_known`.
