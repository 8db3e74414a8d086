# A column that was blank or constant in a cohort made it 40 to 200 times too wide

Found by a model tester of our second fix for [aimed formulas](divisors-left.md). Script: `absent_column_far_wider`.

- **How it showed.** `clinic_cost + COALESCE(ward_cost, 0)` among outpatients gave -1,882 to 641, where the same values stored gave 12 to 23.
- **Cause.** A column in which too few of the cohort differ took the whole table's ends, so inpatients' costs set the noise.
- **Fix.** Only a flag does so. The study gives 13 to 21.
- **Test.** `test_a_column_that_is_the_same_throughout_a_cohort_does_not_widen_it`, whose three cases failed without it.
- **Cost.** A known patient with a value in such a column now shows whether a second has one, as she does where it is the outcome. A flag with a large weight still widens a cohort in which nobody has it.
