# Table 1 gave a level that one patient had

**Found by** a model tester of the release guards, with `table_one_of_one_patient`. A patient with 150 rows showed as a share of 0.09.

**The fix.** Where too few patients have a level, their rows count as those of so many usual patients. Setting the level to 0 was rejected: a level that is rare at each of many small sites would vanish from the network's table.

**What remains.** A registration's tally must bound an unnamed level's rows, so it can show that one has many.

**Test:** `test_one_patients_many_rows_make_no_level_in_table_one`.
