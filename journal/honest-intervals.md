# Intervals with few events, heavy tails and poor overlap

## The problem

The textbook interval takes the scores' own variance. That is smallest in just those samples that miss the events of
the heavily weighted patients, which are also the samples furthest from the truth. With no events it is zero.

## What was tried

Three sites of 1,500, 400 and 100 rows through the whole pipeline, 300 to 400 draws. Each cell is the coverage for the
network, then for the site of 400.

| World | Textbook | With the models' variance as a floor | **And Student's t** |
|---|---|---|---|
| A common event | 95.8%, 94.3% | 95.8%, 95.0% | 95.8%, 95.3% |
| A 1% event, a fifth treated | 91.0%, 85.8% | 98.8%, 100% | 99.0%, 100% |
| Lognormal costs (log SD 1.5) | 95.8%, 96.0% | 97.0%, 97.0% | 98.5%, 97.8% |
| Poor overlap | 90.3%, 92.7% | 92.0%, 95.3% | 93.7%, 95.7% |

The floor costs 1% of width for a common event, and a third when an arm expects five events. It sums over all rows, and
not only those in the arm, so it also grows for patients whom nobody treats.

The floor includes one event's worth of variance. I first meant to add that at each site. In the stroke trial 32 sites
would have added 10% to the variance, and 1,000 small sites would swamp a rare outcome. It is added once, after pooling.

A first run showed a bias of 0.6 standard deviations on costs. The test world had drawn its noise and its ages from
the same stream: NumPy's seeds `7` and `[7, 0]` are equal.

## Capping weights

The same world of poor overlap, for the network:

| Least propensity | Error | Coverage |
|---|---|---|
| None | 0.399 | 98.0% |
| 0.01, as is usual | 0.258 | 95.7% |
| **5 / (sqrt(n) log n), at most 0.05** | 0.214 | 93.7% |

At the site of 100 the errors were 1.67, 1.31 and 0.66. A fixed 0.01 is too loose there, and at 8M rows it would leave a
bias that never shrinks. The chosen cap trades two points of coverage for the smaller error, in a world where the
overlap check is meant to fail anyway.

## Patients whom nobody treats

I first counted fitted propensities under 2%. In a network of 18,000 where nobody over 85 is treated, that check
passed: the model had found only part of the rule. Sites now also look, with no model, for a level or an end of a
number's range where one arm is empty though 20 patients were expected. That finds the rule in a network of 9,000, and
names the column.

## Missing outcomes

The model of being observed does not guide the search for features, and the first bias allowance had no term for it
([the present one](bias-allowance.md) has). I expected that to show. On 40 sites and 200,000 rows, as the distance from an oracle who sees every outcome, in its
standard errors:

| World | Without loss | With a quarter or so lost |
|---|---|---|
| Confounding by thresholds (3 seeds) | 1.7 | 2.2 |
| By interactions (3) | 0.2 | 0.8 |
| By interactions, with a jagged effect that varies by site (4) | -0.3 | -0.2 |
| By thresholds, likewise (6) | -0.7 | -1.0 |
| No confounding, and loss that depends steeply on severity and arm (8) | | 0.2 |

Loss itself adds noise of about 0.7 to each run, so none of these differences is sure. The features that matter are
those in the outcome model, which does guide the search, and an error common to both arms largely cancels in their
difference. Making it a third guide would add about half to the cost of such studies. It was not tested at 60M rows.

## Two misses that were chance

`repeated` covered 91% and `latent` 93%, on seeds 0 to 199. I suspected the clustering, and the folds of a patient with
several admissions. The quick test was to score the same draws with the true models and a variance clustered by patient,
which cannot be wrong. The table has the SD of error over standard error, then the coverage.

| | Oracle, seeds 0-199 | Oracle, fresh seeds | Product, fresh seeds | Oracle on those |
|---|---|---|---|---|
| `repeated` | 1.08, 91.5% | 1.00, 95.4% (5,000) | 1.02, 93.2% (367) | 1.00, 93.7% |
| `latent` | 1.07, 94.5% | 1.02, 94.4% (1,000) | 1.00, 95.3% (170) | 0.96, 97.1% |

The product follows the oracle draw by draw: it is -0.02 ± 0.26 of the oracle's standard errors away in `repeated`, and
-0.02 ± 0.32 in `latent`, and reports a standard error 3-4% larger. So the seeds were unlucky. An exact 95% interval
falls under 93% in about one set of 200 draws in thirteen, and the benchmark has dozens of such sets. The width of 1.6 in
`repeated` is against an oracle that ignores clustering.
