# Bridges from the network's totals

## The problem

In [0.4.0](proximal-bridges.md) each site sent its moments in the open, mixed them with the network's by a measured spread, and refused if it was
still weak. Of 40 sites of 50 rows, a quarter were dropped, and the interval was 2.2 times as wide as the pooled rows'. Sealed totals show no site's
moments, so they show no spread either.

One pair of bridges for all sites is not enough. A site's error is the product of its two bridges' errors, so it is biased where both differ from the
network's. With both proxies blurred at three of six sites of 2,000, two-stage least squares on the pooled rows ("2SLS") covered in 21% of 24 draws.

Figures are from the generator in `tests/worlds/hidden.py`, where the effect is 1 and plain adjustment is off by about 1.
A width is a half-width over 1.96.

## The design

- The moments ride with the Census round, so proxies add no round. The Score request carries their totals, not solved bridges, so that a site which
  lacks a proxy can solve for those that it has.
- Noise on the weighted moments is half their sampling error. It reaches the estimate only as a product of two errors. Each patient's vector of
  products is shortened to 2.5 times the noise, and a study has only as many curved terms as fit in that.
- Each site takes one ridge step from the network's bridges towards its own. The ridge is a fixed strength (16 for one proxy a side), so no spread is needed.
  The step is cross-fitted, since by theory its bias would not average out over small sites. We did not try it without.
- What the step moved, times the share of the way that it did not go, is evidence for the [rule for bias](bias-rule.md). So is Fieller's skew, which is now one-sided.
- A site is refused only if the network is too weak, or its own rows put its correlation three standard errors under half of the network's.

## Results

32 draws each, on seeds that no choice below had seen. Each cell is the root mean square error, the width and the coverage.

| Network | From totals | 0.4.0 | 2SLS |
|---|---|---|---|
| 40 sites of 50 | 0.113, 0.107, 94% | 0.138, 0.186, 97% | 0.101, 0.083, 88% |
| 10 of 150 | 0.103, 0.125, 94% | 0.128, 0.154, 100% | 0.092, 0.096, 94% |
| 4 of 2,000 | 0.037, 0.056, 100% | 0.038, 0.064, 100% | 0.030, 0.042, 100% |
| 4 of 25,000 | 0.014, 0.016, 100% | 0.013, 0.017, 100% | 0.010, 0.012, 100% |
| 4 of 2,000, weak proxies (loading 0.3) | 0.156, 0.208, 97% | 0.127, 0.273, 100% | 0.123, 0.158, 100% |
| 4 of 2,000, a faint second confounder | 0.124, 0.161, 91% | 0.123, 0.189, 97% | 0.128, 0.168, 94% |
| 4 of 2,000, a rare treatment | 0.112, 0.139, 100% | 0.141, 0.313, 100% | 0.066, 0.074, 97% |
| 20 of 400, every coefficient of U varying by 40% | 0.066, 0.068, 94% | 0.066, 0.089, 100% | 0.109, 0.049, 72% |
| 30 of 200, both proxies blurred at half | 0.095, 0.097, 91% | 0.123, 0.190, 100% | 0.122, 0.073, 75% |
| 24 of 200, W reversed at a third | 0.081, 0.161, 100% | **3.744, 1.365, 0%** | 0.284, 0.226, 88% |
| 4 of 25,000, both bridges curved | 0.029, 0.023, **84%** | 0.044, 0.024, 66% | 0.608, 0.016, 0% |

With sound proxies the width is 1.3 times 2SLS's, whether sites have 50 rows or 25,000. So that factor is the price of bridges by arm that may curve, and not of federating.
Sites' own effects covered in 96% (30 draws of eight unlike sites of 600), and a binary outcome in 39 of 40. Useless proxies were refused at every site in 20 draws.

## What failed on the way

| First try | What it gave | Change | After |
|---|---|---|---|
| Room for 4 usual patients' products, so 8 kinds of term at 8,000 rows | The clip shrank S and not d, which inflated γ. SE 0.072 (8 draws) | Room for 12, in the end 10 | 0.052 (24 draws) |
| Strength of the weaker arm | Weak proxies: width 0.48, against 0.4.0's 0.26 (24 draws) | The strength of the arms' weighted sum | 0.23 (with a ridge of 6) |
| Two indices, and the network's scale for residuals | Both curved: bias 0.082 | All four indices, and each site's scale, changed together | 0.035 (12 draws) |
| The cubic term sixth | With five kinds, a curved outcome bridge gave a bias of -0.109 (9 draws) | It is third | |
| Polynomials clipped at 3.5 SD | Curved outcome bridge: SE 0.033 to 0.036 | 2.5 SD | 0.026 (9 draws) |
| Fading at chance + 4 | The same world: SE 0.042 | At 3 times chance | 0.036 (9 draws) |
| Fieller's allowance set once, in the plan | W reversed at two of four large sites cancels in the total. Each site was right alone, yet the interval ran from 0.1 to 1.9 | Each site gives it for the moments that it used | Under 0.2 from end to end |
| Comparing sites after the shared models' expected effect | That effect is confounded, so a sound site "lay apart" in 2 of 3 curved draws | It is 0 with proxies | |
| Fuller's ridge in each arm, for faint directions | RHC, mean of five seeds: -0.99 | On both arms' unweighted moments | -1.11 |

Wrong guesses: the curved bias was blamed on Score's limit on weights, and then on the clip in a site's own moments. Lifting them gave 0.093 and 0.084.
A ridge of 6 in place of 16 did not help unlike sites (error 0.083 against 0.086), and cost small ones 5% in standard error.
The evidence from the site's step was not measured by itself. Whole allowances are under a tenth of the width in the unlike worlds, so it does little there.

## Not solved

- **RHC is further from the published -1.80 days than 0.4.0 was:** -1.24, and from -0.84 to -1.40 over five seeds with noise, against a mean of -1.49. Without proxies the
  shared models give -1.1 to -1.25. 2SLS on the pooled rows falls from -1.73 to -1.21 as the covariates go from lines to quartics, and a study can no longer ask for lines.
- Small sites whose proxies are both poor stay partly confounded. Earlier versions covered there in 79% of 24 draws and 82% of 40, so the 91% above may be lucky. 0.4.0 covered, at twice the width.
- With both bridges curved, about one standard error of bias remains.
- A site's refusal for poor proxies is decided without noise, as it was in 0.4.0.
- A site fits itself and sums its moments twice, in Census and in Score.
- `cluster` is refused, since the folds and the strength take patients as independent. Other estimands and outcomes would each need bridges of their own.

The outside case `lacking_covariate_explains_loss` with `KIND=proxies` is right, and so is its control.
