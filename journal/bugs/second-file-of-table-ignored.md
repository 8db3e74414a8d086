# The second file of an OMOP table was ignored

A tester of 0.5.0 found it (`second_file_of_table_ignored`). Without `condition_occurrence.2.csv`, risks were halved.

**Cause.** Only a file with the table's exact name was looked at.

**Fix.** Numbered files are parts of their table. Any other file with its name and columns is asked about, unless it is marked as a copy.

**Test.** `test_tables_that_are_saved_in_any_way_give_one_cohort` in `tests/data/omop/test_every_form.py`. Also `test_a_file_that_may_be_a_part_or_a_copy_is_asked_about`.
