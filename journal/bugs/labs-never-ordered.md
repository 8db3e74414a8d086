# Studies failed over labs that confound next to nothing

Found by a model tester of the estimator on new data. Script: `labs_never_ordered`.

**How it showed.** With 16 sites that each never order a fifth of six labs, 9 of 10 networks that I drew had sites set aside, up to nine of them.

**Cause.** I first suspected the loose bound on covariates acting together, as the report did. It played no part: every gap had its own measure. The privacy noise on a small
site's measure falls with its rows, and its standard error only with their root, so at 600 rows the noise was three or four times the standard error. The combiner took all scatter beyond the standard
error for real disagreement. A lab with a true bias of 0 got an allowance of 3,523, beside a standard error of 150.

**Fix.** A site sends the size of that noise. Measures are pooled by it, and disagreement must pass a chi-square by three standard deviations. A gap that only small sites can measure uses its
columns' measures one by one. No site is set aside over an allowance that, beyond its noise, is under 0.01 standard deviations of the scores. None of the ten networks loses a site now, and the median
half-width went from 440 to 355, for a standard error of 118.

**What failed.** With allowances that differ by each site's mix, two sites with the same gap were split, one staying and one leaving, by chance. Those within a factor of two now go together.

**Test.** `test_no_site_is_set_aside_over_labs_that_it_never_orders_and_that_confound_little` in `tests/combining/judging/test_lacking_kinds.py`.
