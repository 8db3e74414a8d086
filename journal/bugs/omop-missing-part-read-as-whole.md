# Two parts of three were read as a whole table

**Found by** a tester (`omop_missing_part_read_as_whole`). It was in no release. The result was -0.104 (-0.117 to -0.090) for -0.15.

**Cause.** Only gaps inside a run of numbers were sought.

**Fix.** A run must also begin at 0 or 1, unless it is of years, and have as many parts as their names say.

**Test.** `test_numbered_files_that_are_not_plainly_a_whole_table_are_asked_about`.
