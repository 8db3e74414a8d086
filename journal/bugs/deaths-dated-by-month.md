# `deaths_dated_by_month` (W78)

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.096 for -0.15.
- **Cause.** A death shortly before day 0 removes the patient, and is not counted as a loss.
- **Fix.** Every death before day 0 is counted as `early deaths`, by [the account of records](../accounting-for-records.md). [An earlier patch](../paths/unmerged-omop-dates.patch) had a query for each fault, and was not merged.
- **Test.** `test_a_large_loss_is_named`.
