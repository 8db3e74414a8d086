# A study with a date as a modifier and a period as a subgroup failed

Found by a model tester of the fixes to estimates. Script: `date_modifier_with_period_fails`.

- **How it showed.** After every site had answered: "Column 'admitted' holds numbers, but is compared with text". 0.3.0 publishes it.
- **Cause.** The new step in a modifier's curve evaluated the subgroup's condition on plain numbers.
- **Fix.** It takes the values as numbers, dates or times, whichever the condition's constants fit.
- **Test.** `test_a_dates_curve_has_the_step_of_a_period`.
- **Cost.** None.
