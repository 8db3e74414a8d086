# A logarithm lost its rare far values if other patients had zero

Found by a model tester of our second fix for [aimed formulas](divisors-left.md). Script: `log_in_cohort_cut`.

- **How it showed.** `LN(vl)` in the cohort `vl > 0` gave -0.023 (-0.038 to -0.008) for -0.064, with no warning. It was right before that fix. With no cohort it was cut before too, as in 0.3.0.
- **Cause.** The range became the whole table's, whose zeros leave a logarithm unbounded. An unknown range counted as none, and the cohort's could only narrow it.
- **Fix.** The logarithm of a bare formula is measured. Where the table's range is unknown and the cohort's is not, the cohort's is taken. The study gives -0.068 (-0.090 to -0.046).
- **Test.** `test_rare_far_logarithms_count_in_full_though_others_have_none`, whose four cases failed without it.
- **Cost.** The noise follows those values.
- **Our mistake.** We compared 30 honest formulas by width alone, and cutting values makes an interval narrower.
