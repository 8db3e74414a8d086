# A flag that was added 30 times passed for a plain sum

Found by a model tester of our second fix for [aimed formulas](divisors-left.md). Script: `two_in_cohort_still_shown`.

- **How it showed.** `height + hiv + ... + hiv`, in a cohort with one known patient, gave a standard error of 0.002 or 0.02.
- **Cause.** Sums were exempt, since they magnify nothing.
- **Fix.** Only a sum of different columns is. The errors are both 0.04.
- **Test.** The second case of `test_a_cohort_in_which_two_patients_have_a_flag_cannot_aim_its_weight`, which failed without it.
- **Cost.** None.
- **The script's forms `hinge` and `cube` are still open.** With a known patient at a column's end, the [second end](cohort-end-shows-one-value.md) is the chosen one's value: 0.25 or 220. Going in further would cut true rare values: `test_a_known_patient_at_a_columns_end_in_the_cohort_does_not_show_the_next`.
