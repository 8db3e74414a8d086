# Five open faults, beside an analysis of the pooled rows

W3, W5, W12 and W14 are confounding that the learner leaves in, and W55 is the overlap of an OMOP study. Is federation to blame, or do the rows hold too little?
Each was run beside a usual pooled analysis, on the same draws. That analysis is about as biased or more, and misses a small cohort's tails too. All five stay open, and no estimate changed.

In the tests' worlds the drug does nothing, so a bias is the mean estimate of the risk difference. Those draws start at seed 0, and include the expected failures' own.

## W3: a small OMOP study

`paths/history_beside_pooled_lasso.py` uses the world of `tests/learner/sparse/test_studies.py`. The pooled lasso has all 200 codes, and the penalty that predicts best in ten folds. Its intervals are bootstrapped with the propensity held fixed.

| Patients | Analysis | Bias | In standard errors | Width | Covered, of 30 |
|---|---|--:|--:|--:|--:|
| 1,500 | Ours | 0.036 | 1.06 | 0.264 | 30 |
| | Pooled lasso, inverse weights | 0.102 | 3.39 | 0.118 | 3 |
| | Pooled lasso, five strata | 0.054 | 1.63 | 0.131 | 23 |
| | True propensity | 0.007 | 0.20 | 0.125 | 27 |
| 700 | Ours | 0.072 | 1.46 | 0.433 | 30 |
| | Pooled lasso, inverse weights | 0.127 | 2.90 | 0.174 | 4 |
| | Pooled lasso, five strata | 0.080 | 1.67 | 0.200 | 19 |
| | True propensity | -0.007 | -0.15 | 0.186 | 30 |

The outside world's codes are rarer, so the floor of 51 patients should cost most there. `paths/rare_codes_beside_pooled_lasso.py` runs 40 draws of about 2,000 patients beside the benchmark's
reference, which has every code that 0.1% have, a penalty chosen on a held-out fifth, and inverse weights. Biases are in the reference's standard errors.

| Figure | Our bias | Pooled | Our coverage | Pooled | Our width, over the pooled |
|---|--:|--:|--:|--:|--:|
| Main difference | 0.87 | 2.19 | 85% | 48% | 1.29 |
| Main hazard ratio | 0.84 | 2.12 | 90% | 48% | 1.36 |
| Secondary differences | 0.39 | 1.09 | 96% | 75% | 1.49 |

We are less biased in every row. The main difference's 34 of 40 is under the 90% that [earlier draws](sparse-doubts.md) gave, though within chance of it.

## W55: overlap and trimming

`paths/history_overlap_corrections.py` counts the patients under 0.05 or over 0.95, and then those under 0.1 or over 0.9. With a fitted slope b and an optimism o, the *exact root* is the slope √(b (b - o)), which the constant 0.65 approximates.

| Propensity | 1,000 patients, 18 draws | 5,000, 6 draws | 20,000, 3 draws | 1,000 with no confounding, 18 draws |
|---|---|---|---|---|
| True | 19, 93 | 91, 468 | 351, 1,822 | 0, 0 |
| **As reported** | 11, 42 | 71, 343 | 306, 1,372 | 0, 0.2 |
| Pooled lasso, cross-validated | 5, 28 | 92, 392 | 366, 1,558 | 0, 0 |
| As fitted | 51, 143 | 162, 556 | 377, 1,627 | 0.2, 4.7 |
| With no cap on the correction | 8, 40 | 71, 343 | 306, 1,372 | 0, 0 |
| The exact root | 11, 48 | 84, 384 | 317, 1,433 | 0, 0 |
| Less all of the optimism | 2, 12 | 37, 247 | 271, 1,247 | 0.1, 0.4 |

At 1,000 patients the pooled lasso understates the tails more than we do on average, though on the expected failure's own draw it finds 103 for a true 83, and we find 25.
The rows do not say who is out of range: of the pooled lasso's 93 most extreme patients, 35 truly are. So a correction that got the count right would mostly trim the wrong patients.

From 5,000 patients the pooled lasso is nearer than we are: it finds 84 to 86% of the wider tail's count, and we find 73 to 75%. At 20,000 even the uncorrected score falls short, so no correction of overfitting can close that.

The exact root gains little. It raises every count, and in the benchmark's worlds the furthest tail is already [twice the truth](sparse-doubts.md#overfitting). It was not run there, and is not adopted. That doubling did not show in this world.

## W5, W12 and W14: shapes that the search misses

`paths/searches_beside_pooled_rows.py` fits gradient-boosted trees in five folds, with the depth and number of trees that predict best, and takes AIPW. The trees also get each site's number and size.

| World | Analysis | Bias | In standard errors | Width | Covered, of 18 |
|---|---|--:|--:|--:|--:|
| W5, a quick wave along five covariates | Ours | 0.163 | 14.3 | 0.045 | 0 |
| | Pooled | 0.162 | 14.5 | 0.044 | 0 |
| | True models | -0.001 | -0.1 | 0.047 | 18 |
| W12, a rule of 12 sites of 200, beside 4 of 4,000 | Ours | 0.016 | 2.2 | 0.031 | 11 |
| | Pooled | 0.013 | 1.9 | 0.028 | 9 |
| | True models | 0.000 | 0.0 | 0.026 | 17 |
| W14, two of four signs at 30 sites of 150 | Ours | 0.022 | 1.5 | 0.117 | 18 |
| | Pooled | 0.019 | 1.6 | 0.048 | 11 |
| | True models | 0.004 | 0.3 | 0.052 | 16 |

W5 was compared at 6,000 rows, and not at the tens of millions where it was first seen.

**W14's expected failure asks more than the truth gives.** It wants one draw within two standard errors, and the true models are 2.52 off on that draw. Whoever mends W14 must replace it with a test over several draws.

### Two attempts at W12

**Every site searches for its own terms** (`paths/small_sites_search.py`). A site under 1,000 rows now does so only in a study of 50,000, and I guessed that this was the cause. It is not: the bias went from 0.0155 to 0.0143, and 12 of 18 covered.
In two draws, only 3 of the 24 small sites found a product. Nothing changed in W14, in three sound worlds, or at half the rule's strength.

**A flag for the small sites is one more covariate** (`paths/site_size_as_covariate.py`), so that the shared search can give them terms of their own.

| World, 18 draws | Bias | With the flag | Covered | With the flag | Width | With the flag |
|---|--:|--:|--:|--:|--:|--:|
| W12 | 0.016 | 0.003 | 11 | 17 | 0.031 | 0.029 |
| The same, with 12 more small sites that lack the rule | 0.015 | 0.010 | 10 | 11 | 0.028 | 0.027 |
| No rule | 0.001 | 0.000 | 16 | 16 | 0.027 | 0.027 |

That mends the example, so W12 is not beyond every method. It does not mend the kind: it fails once size does not say which sites have the rule. And a flag that the coordinator sets would split a sealed batch's totals,
and lay bare the sums of a lone small site in it. It is not built. An analyst whose tables have a column for the kind of hospital can list it as a covariate.
