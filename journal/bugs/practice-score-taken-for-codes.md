# A practice's deprivation score was questioned as codes

**Found by** the list of known bugs, among its leads.

**How it showed.** Sites were asked whether the score held codes.

**Cause.** Treatment and outcome jump from each value to the next because practices differ, and the test took a practice's patients as independent.

**Fix.** If the number is the same throughout each of the study's clusters, each cluster counts once.

**Test.** `test_a_practices_own_score_is_no_code_though_a_patients_may_be` in `tests/cohort/vetting/test_column_meanings.py`.

**Left.** A study that names no `cluster` is still asked.
