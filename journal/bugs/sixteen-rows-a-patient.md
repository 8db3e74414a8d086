# Sixteen rows a patient made the noise thirty times too large

**Found by** a model tester of the statistics, with `sixteen_rows_a_patient`. One site with 20 rows a patient gave -0.029 (-0.187 to 0.129), where 15 rows gave a half-width of 0.006.

**The cause.** Patients over rows was rounded to eighths, and so to 0. **The fix.** Rows over patients is rounded to an eighth of a doubling, after noise. Table 1 and the other counts use the cohort's patients, and not only those with an outcome. The script now gives -0.048 (-0.055 to -0.040).

**Tests** are in `tests/cohort/test_repeated_rows.py`.
