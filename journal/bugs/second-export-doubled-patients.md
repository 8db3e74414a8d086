# A second export to one folder doubled its patients

It is a lead in the list of known bugs: 8,000 patients were read as 15,798.

**Cause.** pandas names each run's files afresh, and only copies with the same bytes were found.

**Fix.** In up to four partitions, the first rows of the two newest runs are compared, and the folder is refused if most are the same. An export that changes every row, or shuffles a large file, is still missed.

**Test.** `test_a_second_export_to_one_folder_is_refused_but_new_rows_are_not` in `tests/data/sources/test_as_meant.py`.
