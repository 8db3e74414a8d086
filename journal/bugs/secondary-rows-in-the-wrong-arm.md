# A secondary outcome's rows were thousands off in each arm

**Found by** a tester, with the script `secondary_rows_in_wrong_arm`.

**How it showed.** An outcome that every row had was given 26,848 treated rows for 31,800, so its crude risks were wrong.

**Cause.** Each arm's patients were multiplied by the mean rows of a patient in both arms.

**Fix.** Where patients have several rows, sites count the rows that lack the outcome, and those are taken from the arm's. Counting the rows that have it would have told more of a usual patient.

**Test.** `test_the_counts_have_every_row_in_its_arm`.
