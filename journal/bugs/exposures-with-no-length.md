# `exposures_with_no_length` (W78)

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.126 for -0.2.
- **Cause.** An exposure with no end or supply is taken to end at its start.
- **Fix.** They are counted as `blank ends`, and a tenth stops a study that measures them, by [the account of records](../accounting-for-records.md). [An earlier patch](../paths/unmerged-omop-dates.patch) had a query for each fault, and was not merged.
- **Test.** `test_a_large_loss_is_named`.
