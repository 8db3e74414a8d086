# A weighted sum of 200 columns in a cohort took 125 s

Found by a model tester of our fix for [aimed formulas](divisors-left.md). Script: `wide_sum_slow`.

- **How it showed.** At one site of 100,000 rows it took 125 s, against 12 s before that fix.
- **Cause.** Measuring each column in the cohort worked out the whole outcome again, to learn which rows are kept.
- **Fix.** Those rows are remembered, at one bit each, and columns are measured only if the table's values pass the cohort's tail. It takes 7 s, and 8 s with no cohort.
- **Test.** None, since timings belong in benchmarks. The script passes.
- **Cost.** None.
