# With proxies, two curved bridges left a bias that no interval allowed for

**Found by** the list of known bugs (W17). **It is still open for small studies.**

**Cause.** The bridges are cut off after as many terms as the noise and the proxies' strength allow, and were then taken as exact.

**Fix.** Sites also score their rows with half as many kinds of term. What the later half moved is evidence of bias, and the interval allows for as much again.

**Trials.** Each cell has 24 draws: the width over 3.92, and the coverage.

| World | Before | More terms in each site's own step | The move, from the network's moments | **The move, from the rows** |
|---|--:|--:|--:|--:|
| Both curved, 100,000 rows | 0.023, 83% | 0.023, 79% | 0.056, 100% | 0.040, 100% |
| Both curved, 40,000 | 0.031, 0% | 0.033, 54% | 0.081, 100% | 0.054, 92% |
| Both curved, 8,000 | 0.075, 4% | 0.076, 0% | 0.077, 4% | 0.077, 0% |
| Outcome's curved, 40,000 | 0.034, 88% | 0.036, 92% | 0.037, 96% | 0.036, 92% |
| Linear, 40,000 | 0.0245, 96% | 0.0254, 96% | 0.0348, 100% | 0.0243, 96% |
| Linear, 8,000 | 0.0512, 96% | 0.0526, 96% | 0.0512, 96% | 0.0526, 92% |

[More terms](../paths/own_curved_bridges.patch) halved the bias at 40,000 rows, and no more. [The moments](../paths/curved_bridges_from_moments.patch) moved by more than my formula for chance allowed, which widened sound studies by 40%.

At 8,000 rows there are only two kinds of term, and the square shows nothing of the products with covariates that matter. Two-stage least squares on the pooled rows is [off by 0.61](../proximal-totals.md) in this world, against our 0.25.

**Test.** `test_intervals_cover_where_both_bridges_are_curved`, whose small case is an expected failure.
