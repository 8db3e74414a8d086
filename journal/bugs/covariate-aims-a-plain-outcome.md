# A covariate that left one patient out showed her value again

Found by a model tester of our second fix for [aimed formulas](divisors-left.md). Script: `covariate_foresees_all_but_one`.

- **How it showed.** With the outcome `cd4 * sg` and the covariate `cd4 * (bed <> 700)`, the standard error was 0.12, 0.21 or 0.70 as her count was 60, 500 or 1,400.
- **Cause.** [The exemption for a later body mass index](later-bmi-far-wider.md) asked only that some unread column vary, and `sg` barely does.
- **Fix.** The covariates that share a column must be bare too, so none can leave a chosen patient out. The errors are 1.14, 1.37 and 1.27.
- **Test.** `test_a_covariate_that_leaves_one_patient_out_cannot_aim_a_plain_outcome`, which failed without it.
- **Cost.** A later body mass index is 4.5 times as wide if a flag of obesity is a covariate too.
