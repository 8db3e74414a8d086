# Clusters, seasons and the order of covariates

## Clusters

Where 80 practices each gave a drug to all their patients or to none, 2 of 10 intervals covered (the outside case `treatment_set_by_practice`).

A study with `cluster` is estimated from sealed totals. I did not add clusters to the sums by site. Their variance is drawn towards a prior of independent
rows, and their curves take every row as independent. The pooled learner holds out no folds, so there are none to draw by cluster.

The first variance counted the network's clusters and used G / (G - 2). That cannot see an arm with few clusters, or unequal ones. Each arm's effective
number is already in the sums, as its total weight squared over its clusters' squared weights. I tried that with G / (G - 1), and the standard error was too
small where sites had few clusters. Each site has its own rate in the models, which takes one cluster's worth of variance. So each further site now costs a degree of freedom.

Percent covered, then the mean standard error and the estimates' standard deviation, x 1,000. The first column has 60 networks and the second 80.

| Sites x practices | G / (G - 1) | Less the sites |
|---|---|---|
| 4 x 20 | 93; 22, 21 | 95; 22, 20 |
| 4 x 4 | 90; 41, 51 | 96; 46, 52 |
| 20 x 2 | 92; 29, 46 | 97; 40, 45 |
| 2 x 15, with 5 treating | 95; 43, 52 | 97; 42, 53 |
| 4 x 10, of very unequal size | 97; 34, 41 | 96; 36, 42 |
| 4 x 5, each with both arms | 93; 29, 32 | 94; 30, 31 |
| 3 x 400, of two patients | 95; 20, 17 | 94; 20, 19 |

The generator is `practices` in `tests/scoring/test_clusters.py`. With one practice a site, treatment is set by hospital and there is no estimate.

A patient may have rows in several clusters. Giving her to her first cluster would split a surgeon's patients, and ignoring her would count her rows
as independent. So the variance is clustered both ways: by cluster, plus by patient, less by both.

Blanks form one cluster. As singletons they would be taken as independent, though they belong to some practice.

**What it lets out.** No cluster's name or sum leaves, only the network's sum of squares and a noisy count. But a patient moves her cluster's square by twice
that cluster's sum, and the noise suits the mean cluster. A formula could make one huge cluster among singletons, so a cluster must be a stored column,
in a role that the policy lists.

## Seasons

With twenty years of admission dates as a covariate, winter left 0.038 (0.023 to 0.054) for an effect of 0 (`seasons_confound_a_date`), and 1,024 Fourier features did not help. A date now also gives
the year's sine and cosine, the weekday and a weekend flag, and that case gives 0.001 (-0.014 to 0.016). I chose these over the month as a category. They are
four columns, and a site that is too small to search still fits them as lines. A shape of another period is still missed.

## The order of covariates

The order keyed the noise and broke ties in the search, so two analysts got different estimates (`covariate_order_moves_estimate`). A study's question now has its
covariates sorted, so the digest is the same too. Table 1 is therefore in alphabetical order. To keep the analyst's order, every key of noise would have had to leave it out.
