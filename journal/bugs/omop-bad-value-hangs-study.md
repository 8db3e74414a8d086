# One unreadable value hung a study

A tester of 0.5.0 found it (`omop_bad_value_hangs_study`). With `<0.5` in a CSV file, a study stayed at "Counting the cohort".

**Cause.** `TableError` meant both "away or changing" and "these bytes are unreadable", and every one was tried again.

**Fix.** `Unreadable` is the second kind. `site/tables/faults.py` remembers it for that version of a flat or OMOP table. Once the version is 30 seconds old, studies are refused, with the table and column. Cut files stay passing faults.

**Test.** `test_a_value_that_cannot_be_read_ends_the_site_s_part_with_its_column` in `tests/site/omop/test_site.py`, and `test_an_unreadable_file_is_read_once_and_lasts_only_when_it_has_stopped_changing` in `tests/data/sources/test_as_meant.py`.
