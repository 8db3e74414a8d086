# An old export was read beside the new one

A tester of 0.5.0 found it (`omop_folder_reads_old_csv`). `part.old.csv` beside `part.csv` gave 0.154 for 0.

**Cause.** The check of a folder's parts was skipped if any was text.

**Fix.** `folders.check` applies to every table of several files.

**Test.** `test_a_file_that_may_be_a_part_or_a_copy_is_asked_about` in `tests/data/omop/test_every_form.py`.
