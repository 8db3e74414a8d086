# Two allowances had one name, and a missing ratio had no cause

One of the untrue sentences.

- **Found by.** The list of known bugs.
- **How it showed.** "Allows 0.0063" stood beside "Allowance for bias per 1,000: 160". A hazard ratio was just "not estimable".
- **Cause.** The check gives the models' allowance, and the table the sum of all.
- **Fix.** The table says that it has them all, and a note says when a ratio is not estimable.
- **Test.** `tests/console/test_true_sentences.py`: `test_a_missing_ratio_and_the_sum_of_allowances_are_explained`.
