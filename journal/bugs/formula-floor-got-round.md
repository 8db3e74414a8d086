# One more term let a formula show a patient again

Found by a model tester of our fix for [aimed formulas](divisors-left.md). Script: `still_aimed`.

- **How it showed.** `hiv / (icu + 0.001) + 0 * SQRT(bed - 699)` gave a standard error of 0.007 or 0.74. So did `COALESCE`, rows left out by a blank treatment, and a rare column of three values.
- **Cause.** The floor under the noise was measured on the analyst's own formula, which she can make blank outside her cohort, and several kinds of study were exempt.
- **Fix.** The cohort's values no longer decide the range, so there is no floor to get round.
- **Test.** Two cases of `test_a_cohort_that_leaves_two_patients_cannot_aim_a_formula`, one of the test on stored flags, and `test_rows_without_a_treatment_cannot_aim_a_formula`. Three of the four failed without it; the case of `COALESCE` is a guard.
- **Cost.** See that file.
- **The script's forms `blank`, `stay` and `shift` still fail.** The last was hidden, by its great width, until [shifted divisors were bounded closely](shifted-divisor-far-wider.md). There stored columns leave only two patients in the whole table: `test_a_stored_column_that_leaves_two_patients_cannot_aim_a_formula`.
