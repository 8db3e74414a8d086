# A plain study of a cost or a lab failed with "did not converge"

**Found by** a model tester of the estimates, in `baseline_no_converge`, `prior_cost_no_converge` and `costly_flag_no_converge`.

**How it showed.** Where a skewed baseline or a rare flag predicts a continuous outcome closely, the largest sites said that their outcome model did not converge, and the study failed. 0.3.0 published.

**Cause.** The curvature comes from a subsample, which misses some of the few rows that carry a feature. Its quadratic then promised more gain than there was loss, so the dispersion
fell to its floor of 0.0001, where 0.02 was right, and the penalties vanished with it. 0.3.0 stopped after a few steps. Since [fits run to their end](rare-drug-with-indication.md), this one crawled towards an unpenalised minimum.

**Fix.** Least squares with the right curvature gains just what each step promises. If a step falls short by a tenth of the loss, or the fit takes over 12 steps, it starts again with eight times the rows for the linear models' curvature, and without another fold's.

**A wrong guess** was that the steps were only slow. More of them would have reached the overfitted model.

**What failed.** At first a fold also started again where it already had all its rows, only to drop the other fold's penalties. At sites of 200 that made a curve up to twice as wide, so it needs more rows to be had. The figures below are from before that change.

**Test.** `test_a_cost_that_follows_a_skewed_prior_cost_is_fitted_at_a_large_site`. In 12 draws of the first script every site contributes, and the headline covers in 11. The other is 3.1 standard errors out.

**Cost.** In the three scripts 21% to 30% of attempts start again, and in a study of length of stay none of 40.
