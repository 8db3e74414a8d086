# A half-reloaded PostgreSQL schema was taken for whole

**Found by** a reading of the manual (W34, in the list of known bugs).

**Cause.** Only files were compared with their last whole version.

**Fix.** Each cohort's own transaction first measures over which ranges of ids and dates every table has any record, for 5,000 people. The site waits if a table has lost over a tenth of either. The measure for files would not do: a database cannot show that a table was replaced whole, so deleting false records would stop the site. A load in no order is still missed. It costs one more query of each table for each cohort.

**Test.** `test_a_schema_that_is_half_reloaded_is_waited_for`, `test_a_table_that_lacks_its_later_years_or_every_row_waits_for_a_new_date`.
