# `predict` gave no effect to patients with a rare code, or a later date, in a subgroup's column

Found by a model tester of recent fixes, with `predict_subgroup_many_codes`. The fix for [predict-subgroup-unseen-value](predict-subgroup-unseen-value.md) caused it.

- **How it showed.** With the subgroup `dx LIKE 'I5%'` on 2,000 codes, 43% of the study's own patients got `null`. With `admitted >= '2021-01-01'`, so did everyone admitted after the study.
- **Cause.** A subgroup's column was held to a modifier's levels and range. [The fix for derived columns](predict-derived-source-unchecked.md) had the right rules, but left these beside them.
- **Fix.** A subgroup's values are judged by those rules alone, and the request's second description of them is gone. A covariate with few levels, or a numeric one, is still held to the cohort's own.
- **Test.** `test_a_subgroup_takes_any_date_and_any_of_many_codes`, in `tests/client/test_profiles.py`.
- **Cost.** A misspelt code passes in a column with too many to list.
