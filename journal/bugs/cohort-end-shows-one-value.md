# The noise followed the one patient at a column's end in a cohort

Found by a model tester of our fix for [aimed formulas](divisors-left.md). Script: `cohort_end_shows_lone_value`.

- **How it showed.** With `1e6 * weight / (egfr * egfr * egfr)` in the cohort `ckd = 0 OR bed = 700`, the standard error was 1.95, 13 or 200 as her eGFR was 55, 20 or 8. A hinge leaked so before that fix too.
- **Cause.** A column's end in the cohort is one patient's value. She was no extreme in the column, and the formula magnified it.
- **Fix.** A cohort's column ends at the second patient on each side, and the outcome may go 1.4 times as far. The three errors are now 1.95, 1.94 and 1.94.
- **Test.** `test_the_noise_does_not_follow_the_one_patient_at_a_columns_end_in_the_cohort`, whose two cases failed without it.
- **Cost.** A cohort's furthest value is brought in if it is beyond both that and the tail. `test_rare_long_stays_count_in_full_in_a_cohort` guards the mean. Applying this with no cohort too cut one true long stay in 16 sites, so we do not.
