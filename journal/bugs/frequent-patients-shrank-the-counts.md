# Counts and Table 1 lost the rows of patients who had many

**Found by** a tester, with the script `frequent_patients_shrink_table_one`.

**How it showed.** A result had 53,517 rows for 58,741. Table 1 gave dialysis as 12.05%, with a margin of 0.035%, for 20.1%.

**Cause.** A patient counted for at most 7.5 times the mean rows of a patient.

**Fix.** The noise on counts, and so their limit, has room for [as many rows as patients surely have](../frequent-patients.md). The margins grow with it.

**Test.** `test_the_counts_have_every_row_in_its_arm`.
