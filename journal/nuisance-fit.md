# Fitting the shared models

The floor on the ends of the link was [later moved](no-overlap.md), and the passes [made fewer](fast-fits.md).

## The problem

Sites must share one fit of about 900 coefficients a model, in few rounds, since rounds wait on flaky sites. It must
not diverge, and the largest site may be corrupt.

The prototypes ruled out much. Averaging sites' own fits, the design's first guess, left 1.3 to 2.7 times the pooled
fit's bias. Block-diagonal curvature diverged. Curvature rebuilt from moments failed in one full-size run of three.
Starting from one site's coefficients diverged. Five Newton rounds with subsampled curvature worked. The design had
also taken curvature for the main limit; it is model bias.

## More rounds against more local work, and full against subsampled curvature

Here a few sites fit locally and send the quadratic at their own optimum, and one round of exact scores follows.
`python journal/paths/nuisance_variants.py steps 1` builds the alternatives on one map: 60M rows, one draw, with
core-seconds summed over 40 sites on a busy machine. The errors are root mean squares of the outcome model.

| Variant | Fit rounds | Bias, SE | Error | Smallest third's | Fit, s | Sent, MB | Correction, s |
|---|---|---|---|---|---|---|---|
| **Chosen** | 2 | 0.24 | 0.0087 | 0.0124 | 32 | 7.3 | 50 |
| Curvature from all rows, not 12 a term | 2 | 0.25 | 0.0087 | 0.0124 | 113 | 7.3 | 280 |
| Curvature from every site | 2 | 0.21 | 0.0079 | 0.0117 | 101 | 51.0 | 59 |
| No round of scores | 1 | 0.49 | 0.0102 | 0.0169 | 17 | 6.3 | 57 |
| Three rounds of scores | 4 | 0.19 | 0.0081 | 0.0121 | 67 | 9.3 | 56 |
| Curvature at zero, with no local fit | 2 | 0.26 | 0.0092 | 0.0131 | 25 | 7.3 | 62 |
| The same, with four rounds of scores | 5 | 0.21 | 0.0095 | 0.0141 | 83 | 10.2 | 56 |
| Three rounds of scores, no local correction | 4 | 0.86 | 0.0132 | 0.0143 | 67 | 9.3 | 37 |
| No pooling: the map and a local fit | 0 | 0.97 | 0.0125 | 0.0281 | 0 | 0 | 71 |

- **Local work beats rounds.** Two more rounds take off 0.05 SE. The correction takes off 0.67, and no number of rounds
  can stand in for it, since sites really differ.
- **Full curvature buys nothing** for five times the work. The prototype needed 20 rows a term. Six were enough here,
  because the diagonal is raised for cells that the subsample may have missed, and past steps correct the rest.
- The local fit before curvature matters less than I expected. It stays because it makes the pool an average of finite
  fits, and gives each site's dispersion.
- Pooling is mostly for the small sites: it more than halves their error.

Curvature travels as a 16-bit Cholesky factor, so that no bytes from a site can make the pool indefinite. Its small
cells were [hidden later](one-patient.md#a-rare-pair-of-traits).

## A corrupt site

The prototype found that capping large sites' weight did not stop a corrupt one. Here a site's trust falls with its
score statistic. A test with the largest site's outcome inverted found two holes in that. The map's width was set so
that sites with half the rows could send it; that was the corrupt site alone, and nobody could outvote it. And scores
were judged against the pooled fit, which by then was the corrupt site's. Now five sites must be able to send, and
scores are judged against the sites' votes. A small site's error went from 0.109 to 0.057; without the corrupt site it
is 0.047.

## The ends of the link

I took a low loss to mean good weights. But where true chances level off, both linear predictors overshoot together,
in rows too few to move the likelihood. In `products` at 60M rows, some sites' scores had 4 to 7 times the oracle's
variance, and the network's SE was 1.48 times the oracle's. Refitting the slope in the tails brought that to 1.00.

That was not enough. In `dense`, a few held-out rows got predictors far beyond any in training, and one site's variance
was 987 times the oracle's. So the model is now level beyond the last expected event.

## Small data

| Choice | Evidence |
|---|---|
| Lighten the pooled penalty only in large studies | At 7,800 rows, a tenth of the penalty took the SE from 1.06 to 1.12 times the oracle's |
| Ten folds at the smallest sites | 1.12 to 1.09, in the same networks |
| Five folds under 20,000 rows | RHC's distance from its reference fell from 1.7 to 1.1 SE, over ten seeds |
| Pool the residual variance, and tune longer | IHDP's plug-in root PEHE on files 1-8 fell from 1.01 to 0.94 (pooled ridge: 0.94) |

RHC lies near the limit of one SE from its reference, and the cosines were suspected. Distances and errors are means over 6 to 20
seeds, in SE, and the two worlds have 6,000 rows. IHDP and NHEFS did not move. Nothing was changed:

| Cosines a number | RHC | RHC with proxies | `bedside` | `warning-score` |
|---|---|---|---|---|
| As planned | 0.73 | 0.84 | 0.07 | 0.14 |
| The same, with a sixth of the prior variance | 0.72 | 0.82 | 0.07 | 0.13 |
| One | 0.74 | 0.90 | 0.11 | 0.18 |
| None | 0.76 | 0.21 | 0.39 | 0.75 |
