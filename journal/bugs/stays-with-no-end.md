# `stays_with_no_end` (W78)

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.077 for -0.2.
- **Cause.** A blank end of a visit is taken as its start.
- **Fix.** An outcome in the 14 days after such a stay began is counted as `blank ends`, by [the account of records](../accounting-for-records.md). [An earlier patch](../paths/unmerged-omop-dates.patch) had a query for each fault, and was not merged.
- **Test.** `test_a_large_loss_is_named`.
