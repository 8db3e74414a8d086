# Bridge functions for a hidden confounder

This is the design of 0.4.0, in which each site solved its own bridges. Its terms and its treatment of blanks still stand.
[Bridges from totals](proximal-totals.md) replaced the Bridge round and the borrowing.

## The problem

Proximal inference needs two bridge functions, each the solution of an ill-posed equation. Ours must be fitted from
sums, be flexible in 50 or more covariates, run on 8M rows, and work at a site of 322 rows, which cannot invert even a
2-by-2 cross-covariance reliably.

Unless a world is named, figures are from the generator in `tests/worlds/hidden.py`, where the effect is 1
and plain adjustment is off by about 1. Draws are few (they are given), so coverages are rough. "2SLS" is two-stage least
squares on the pooled rows.

## The form of the bridges

| Option | Evidence | Verdict |
|---|---|---|
| A variational autoencoder, as in CausalRFF | Its answers depend on the latent model being right (Rissanen and Marttinen's abstract) | Not built |
| Linear bridges, solved at each site from one Gram matrix | The prototype: 94% coverage on 12 sites of 20,000 or more rows, where the linear bridge was exact. 2SLS is off by 0.10 with a curved outcome bridge, 0.61 with both curved, and 0.83 with log-normal proxies | Kept as the tests' twin |
| Two-stage regression on every shared feature times every proxy | A matrix of thousands squared, which no small site may release | Not built |
| A log-linear treatment bridge, by Newton's method | Exact for normal proxies, but it cannot go below 1, which a bridge for flags may have to; and each step is a round | Not built. Its Hermite series is in the chosen terms |
| **Take out the covariates with the shared models, then expand the residuals** | Below | Chosen |

Each proxy is one more label for the nuisance models, so map, pooled fit, local correction and folds come unchanged.
The second stage is linear and has at most 48 terms a side. The proxies do not guide the map: an error in their models
matters only times an error in the propensity, whose terms the map already has.

The score then has the ordinary form, with the residual multiplied by q e(x). Nothing after the scorer knows of proxies,
except to withhold the effects on the treated and on the overlap population, and the sensitivity bounds.

### How many terms

| Kinds of term | Both bridges curved, 100,000 rows: bias (SE 0.022), 5 draws | `latent-curved`: width / oracle's, 7 draws |
|---|---|---|
| 8, up to degree 4 | 0.047 | 1.08 |
| **16, up to degree 6** | 0.023 | 1.14 |

Bias does not shrink with rows and width is cheap, so 16. A site takes a term for each 80 units of strength, so small
networks stay near linear. With 8 kinds and only one bridge curved (100,000 rows, 8 draws), the bias was 0.013 (SE 0.034)
for the outcome's and -0.001 (0.014) for the treatment's. **With both curved, about one standard error remains.**

On the four `latent` worlds (40 draws each), the intervals covered 158 times in 160, at 1.05 to 1.21 times the oracle's width.

## Small sites: a Bridge round

Sending the moments in the Score summary would save a round, but every subgroup, basis and variance sum would then have to
be sent as a polynomial in the bridges' coefficients. So there is one more round. It costs a large site 0.6 core-seconds,
since it fits on 65,536 rows.

A site mixes its moments with the network's by the spread between sites of the *linear cross-moments and gaps*. That aims
at the treatment bridge, which is enough alone, and never looks at outcomes. A site three deviations out borrows half as
much, so a site whose proxy is noise is refused rather than carried by the others.

| Network | Draws | Bias | SD | Mean SE | 2SLS: SD, mean SE |
|---|---|---|---|---|---|
| 10 sites of 150 | 30 | 0.001 | 0.127 | 0.117 | 0.109 |
| 20 sites of 150 | 16 | -0.030 | 0.102 | 0.083 | 0.092, 0.068 |
| 20 sites of 400, every coefficient of U varying by 40% | 16 | 0.027 | 0.043 | 0.053 | 0.085, 0.048 |

The last row's bias is what theory gives: where a site borrows, both its bridges are wrong together, by half the relative
mean square that borrowing moves its cross-moment. It would not average out over more sites, so that amount is now in the
interval's allowance.

## More proxies than confounders, and faint confounders

With two proxies a side and one confounder, the second canonical direction is noise. 2SLS inverts it anyway: its mean SE
was 0.37, against our 0.048 (30 draws); with eight a side, 2.6 against 0.030 (5 draws). So a site fades out a direction of
strength F by F² / (F² + c²), where c is just above what chance reaches.

**The first version stopped there, and was wrong.** It fell back on plain adjustment in faded directions. But a site's
strength is for one arm, under odds weights, with limited borrowing: a fraction of the network's. RHC showed it, giving -1.0.
A simulated second confounder with noisy proxies confirmed it (30 draws):

| In faded directions | Bias | Half-width / 1.96 | Coverage |
|---|---|---|---|
| Plain adjustment | 0.402 | 0.061 | 0% |
| **2SLS on the network's unweighted moments, with Fuller's ridge** | 0.019 | 0.142 | 97% |

Its influence function is added to the weights, so the variance stays right. A pure noise direction costs little here,
because its gap is the network's too, and so is as small as its correlation.

## Weak proxies

The correction is a ratio, so the allowance adds the distance from Wald's limit to Fieller's. Under a strength of 16 a site
refuses. Those that pass near that limit do so by luck, which biases them towards plain adjustment.

| Loading (1 is strong) | Sites passing | Fieller's pole at 3.84 (30 draws) | **Pole at 13** (40 draws) |
|---|---|---|---|
| 0.3, strength about 55 | 99% | Covers 97%, width 0.24 | 95%, 0.28 |
| 0.2 | 15% | Covers 67% of the few published, width 0.36 | 88%, 0.75 |
| 0 | None, in 5 draws | | |

Widths are half-widths over 1.96. **Coverage given publication is still under 95% just below the limit;** those results
carry the `proxy_strength` warning.

## Blanks

Filling a blank with zero and weighting by the chance of a value is right only if the two sides are blank independently.
One blood gas gives both pH and PaCO2, and then S is too large by 1 / that chance. Complete cases are right but lose most
rows with many proxies. So each value has its own weight, and each pair across the sides a constant correction. With a fifth
of every proxy and of the outcome blank, by arm and covariate, and one pair blank together: bias 0.001, SD 0.068, mean SE
0.075 (30 draws).

## RHC

The target was within 0.43 of the published -1.80 days. Six sites give **-1.43 (-2.30 to -0.56)** at the default seed, and
changes to the shared models have moved that between -1.41 and -1.46. Over ten seeds the mean is -1.49, from -1.30 to -1.65, and **eight of the ten are within the target.**

The first guess was that small sites, or the transform for skewed proxies, pulled it in. Neither does: no proxy there is
transformed, and two folds or five give the same mean. `journal/paths/rhc_two_stage.py` finds the cause in the pooled rows:

| Covariates in 2SLS | Without proxies | With them |
|---|---|---|
| Linear | -1.39 | -1.73 |
| And the numbers' ranks | -1.25 | -1.51 |
| And their squares | -1.19 | -1.36 |
| Up to fourth powers | -1.07 | -1.21 |
| This estimator, mean of eight seeds | -1.14 | -1.46 |

The published figure depends on adjusting linearly. Our shift from the proxies, -0.32, is the linear method's. Most of it
comes from a direction with a correlation of 0.03 and a strength of 6, so RHC is weak evidence about any estimator, and we
did not tune towards it further.

## Cost

One site of 8M rows from its snapshot, on two threads of a busy machine, with every planned term in use.
One run each; reading the file adds 12 core-seconds to every row.

| Study | Core-seconds | Peak MiB |
|---|---|---|
| No proxies | 23.5 | 345 |
| Eight a side | 57.8 | 593 |
| Sixteen a side, the most allowed | 78.7 | 640 |
| No proxies, 4,000 features | 23.6 | 381 |
| Two a side, 4,000 features | 34.1 | 470 |

Sixteen a side takes 3.3 times the main job's rounds, and 2.6 times with the file's reading counted.

## Not solved

- Two flags that cross in a cell of 1 to 10 make a site withhold its moments. Ten sites of 120 rows with strong flags all
  did, and nine were then too weak alone. Rounding such an entry to the smallest cell would swamp it.
- The second stage sees at most 262,144 rows of a site, so a correlation under about 0.01 is refused even at 8M rows.
