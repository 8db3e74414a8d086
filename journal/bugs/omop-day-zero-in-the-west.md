# `omop_day_zero_in_the_west` (W78)

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.160 for -0.2.
- **Cause.** 1969-12-31 is not among the days that mean no date.
- **Fix.** The day before each day zero is undated too, as is any date that the test of flat columns takes for a filler, by [the account of records](../accounting-for-records.md). [An earlier patch](../paths/unmerged-omop-dates.patch) had a query for each fault, and was not merged.
- **Test.** `test_a_large_loss_is_named`.
