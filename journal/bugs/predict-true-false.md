# `predict` read True as not '1'

Found by a model tester of the connectors and clients. Script: `predict_true_false`. The fix for [predict-decimal-codes](predict-decimal-codes.md) caused it.

- **How it showed.** With the modifier `diabetes = '1'` and a profile of `True`, the effect was 1.0 for 5.0. The same tester saw `client.predict` raise pandas' or Arrow's own error for a doubled column, and for one of mixed types.
- **Cause.** Any column that a condition compares with quoted text was read as text, so that a code keeps its zeros. The sites had read `True` as 1.
- **Fix.** Such a column's true and false become 1 and 0, unless the study knows them as words. Our first fix spared only tests against `'0'` and `'1'`, and a second tester broke it with `IN ('1', '2')`, in `predict_true_in_list`. The two errors are now a `PredictionError`.
- **Tests.** `test_a_flag_that_is_tested_in_quotes_may_be_spelt_true_and_false`, `test_a_frame_with_a_doubled_or_mixed_column_is_refused_by_name`
- **Cost.** None.
