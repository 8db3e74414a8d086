# A dated backup was read as a part

A tester found it before any release had it (`omop_dated_backup_read_as_part`). The effect was +0.018 for -0.1.

**Cause.** Any number after a table's name made a part, unless it began with a year.

**Fix.** Parts must be numbered in an unbroken run, and the last must not repeat the first's rows. Anything else is asked about.

**Test.** `test_a_file_that_may_be_a_part_or_a_copy_is_asked_about` in `tests/data/omop/test_every_form.py`.
