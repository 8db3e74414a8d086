# One blank made the record number an ordinary column

Found by a model tester of privacy. Script: `blank_mrn_is_a_column`.

- **How it showed.** A study gave the mean `mrn`, 4,110,577.
- **Cause.** Only the column that was chosen as the identifier was withheld.
- **Fix.** No column with a usual identifier's name is offered, whichever is chosen.
- **Test.** `tests/site/tables/test_identifiers.py`
- **Cost.** Such a column that identifies nobody must be renamed under `[columns]`.
