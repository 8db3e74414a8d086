# `outcomes_coded_after_death` (W78)

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.140 for -0.2.
- **Cause.** Outcomes just after death are dropped, and not counted as a loss.
- **Fix.** Those that bunch in the 60 days after death are counted as `posthumous records`, by [the account of records](../accounting-for-records.md). [An earlier patch](../paths/unmerged-omop-dates.patch) had a query for each fault, and was not merged.
- **Test.** `test_a_large_loss_is_named`.
