# Table 1 must describe the weights that the estimate uses

## The problem

On the Rotterdam breast cancer data, with the effect on the treated, the controls' weighted share of post-menopausal women was reported as 0.59. The weights truly gave 0.79,
and the treated have 0.88. The outside case is `rotterdam_weights_do_not_balance`. On Eunomia, flags that nearly everyone has showed standardised differences of 1.1 to 1.8, before weighting and after.

## Heavy weights

A patient was limited twice. In her arm's total the limit followed the noise of the weights' sum, about 89 usual weights. In each line it followed the noise of the unweighted table, about 13.
So a heavy control counted fully in a share's denominator, and only partly in its numerator. The weighted half now has at least the noise and the limit of the weights' own sum, and twice that for a number.

A lesser cause was in the weights. Balancing is linear, and gave 457 to 1,348 of the 2,643 controls a negative weight. Those were raised to 0, and nothing made up for it. Each site now refits its own balance, up to ten times.

| Means of eight seeds, at four sites | 0.6.0 | The table's limits | And the refit |
|---|--:|--:|--:|
| The controls' share, as reported | 0.59 | 0.81 | 0.82 |
| The largest difference, as reported | 0.68 | 0.32 | 0.25 |
| The same, from the weights themselves | 0.29 | 0.29 | 0.24 |
| Differences within their stated margin | 30% | 94% | 99% |

The cost is more noise on weighted lines where weights are heavy. On the catheterisation data the median margin rose from 0.019 to 0.032.

## Flags that nearly everyone has

A flag's noise grew as √p, and its difference was divided by √(p(1 − p)). So a flag near 100% had ten times the usual noise.

| Option | Verdict |
|---|---|
| Leave such a flag out of `largest`, `usual` and `worst` unless it is beyond chance | It hides the noise, and with it any true imbalance under about 2. The list `common` still shows the noise |
| **Sum a flag that most patients have over those who lack it** | Chosen. Its noise grows as √(1 − p), so every flag is measured about as well. A patient is hidden as before, since her distance counts the common flags that she lacks |

With 330 flags, 30 of them above 95%, and treatment by lot in 2,000 patients, the largest difference was 0.73 and is now under 0.22. A true difference of 0.57 in such a flag was missed, and is now counted as `imbalanced`.

**Tests.** `test_table_one_counts_a_heavy_patient_in_full_in_every_line`, and `tests/learner/sparse/test_history_balance.py`.
