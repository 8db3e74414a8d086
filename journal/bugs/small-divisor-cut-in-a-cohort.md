# A quotient lost its rare large values if other patients' divisor was zero

Found by a model tester of our second fix for [aimed formulas](divisors-left.md). Script: `quotient_in_cohort_cut`.

- **How it showed.** `cost / LEAST(followed, 365)` in the cohort `followed > 0` gave -2.1 (-7.7 to 3.5) for -18.1, and missed in 6 of 6.
- **Cause.** In the whole table the divisor reaches zero, so its inverse was taken only as far as many patients reach.
- **Fix.** A capped or scaled divisor is measured with its quotient, as a stored one is. For any other, the cohort's range is taken if it is finite. All three forms of the script cover.
- **Test.** `test_rare_small_divisors_count_in_full_though_others_are_zero`. Three of its four cases failed without it.
- **Cost.** The noise follows those values.
