# A node that started on a bad table logged a patient's row

Found by a model tester of privacy. Script: `node_log_quotes_a_row`.

- **How it showed.** "The choices are ... 'jane doe', 'mrn770000'" on standard error.
- **Cause.** The error's text could quote names, a library or the database, and a node that stops prints it.
- **Fix.** A TableError's text never holds those. They are kept apart, for `site check`.
- **Test.** `tests/data/sources/test_patients_values.py` and `test_postgres.py`
- **Cost.** `run` and `up` no longer show the server's words for an error in a row.
- **What failed.** Withholding the whole text would have left `run` with no cause for a stray quote.
