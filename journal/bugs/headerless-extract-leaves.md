# A table with no header published its first patient as column names

Found by a model tester of privacy. Script: `headerless_extract_leaves`.

- **How it showed.** Within 10 s every analyst could list a record number, a name and an HIV status. The tester of the
  connectors found it too.
- **Cause.** A header was doubted only if every cell was a number.
- **Fix.** `sources/headers.py` compares the header with the rows below it, in CSV and in Parquet. A true one has words
  above its figures. A site also waits as `stuck` if its table has none of the policy's columns and cannot serve a
  study.
- **Test.** `tests/data/sources/test_patients_values.py`
- **Cost.** A table whose names do look like its values needs one entry under `[columns]`.
- **What failed.** Refusing any name that is a number would refuse sound tables with a column for each diagnosis code.
  The first rule also missed a row whose blanks pandas had named "Unnamed: 4".
