# Who borrows from whom

This is method 1. Method 2 keeps the model, but replaces its limit on how far a site moves ([restraint](restraint.md)) and its
test for odd sites ([discordant sites](discordant-sites.md)).

## The problem

A 400-row hospital's own estimate is nearly useless, and the usual remedies fail in opposite ways. Pooling erases
sites that differ: in the prototype's trials it gave small sites up to 8 times the error of staying alone.
Random-effects meta-analysis reads patient mix as disagreement, and so barely shrinks: 0.94 times or more.

Errors below are root mean squares over the smallest third of sites, as a share of site-alone. Unless marked, they come
from oracle scores on the synthetic `shared` world's patients (40 sites of 400 to 30,000 rows; small sites' standard
error about 0.47), with each scenario's effects added, 60 to 200 draws. `docs/accuracy.md` has the end-to-end figures.

## What the prototype settled

It ran on simulated sums for 40 sites and 62M rows.

| Method | Shared effect | Big site biased | Small sites a family | Intervals |
|---|---|---|---|---|
| Pooled regression | 0.10 | 0.85 | 5.91 | Cover 0% at the worst site once sites differ |
| Pairwise discrepancy weights (FACE-style; kernel) | 0.62; 0.38 | 0.64; 0.45 | 1.01; 1.22 | Cover 67-86%, and 11-34% at 1,000 sites |
| Empirical Bayes, one Gaussian | 0.10 | 0.74 | 1.05 | |
| With a heavy tail | 0.15 | 0.20 | 1.22 | |
| With a tail and families | 0.15 | 0.23 | 0.60 | Cover on average |

Our first guess had been pairwise weights. Its other failures: the variance from `sum psi psi' G^2` is correlated with
the estimate and covered 67-74% on binary rows; choosing families by leave-one-out score invented them in every run;
flags without a margin hit 17.6% of sound sites under a poor basis.

## Why we did not ship the prototype

It gives every site a Gaussian deviation in every coefficient, which costs an eigendecomposition a site and several
Cholesky factors a site and sweep. With LAPACK that took 9 to 24 s at 1,000 sites. LAPACK's bits change with the CPU,
and our fixed-order Jacobi takes 15 s for one pass over 1,000 matrices of 56 columns, against 0.1 s for a Cholesky.

So we changed the prior to suit the arithmetic. If a site's deviation is isotropic *in its own patients' metric*, its
evidence splits into a level and two shapes, each with one scalar weight. One elimination a site, done once, replaces
all the rest. The old design is `paths/eigen_combiner.py`. Both on the prototype's own generator, 32 draws:

| Scenario | Old | New |
|---|---|---|
| Shared effect | 0.09 | 0.09 |
| Spread 0.003; 0.01 | 0.64; 0.94 | 0.65; 0.95 |
| Biggest site and a tenth biased by 0.005; 0.02 | 0.13; 0.17 | 0.11; 0.19 |
| Small sites differ in level | 0.71 | 0.34 |
| Small sites differ in level and nonlinear shape | 0.50 | 0.60 |
| Three such families | 0.50 | 0.67 |
| Truth off the basis | 0.53 | 0.45 |
| Seconds at 1,000 sites | 9-24, with LAPACK | 2-5, in fixed order |

The new design loses where families differ in nonlinear shape, because they share their Fourier coefficients. It wins on
level because of the Markov chain along sizes: naming 13 of 40 sites one by one costs about 25 nats, and one cut about 4.

## The middle ground that the prototype never tried

Its families were five standard errors apart. With small sites one or two apart, our first version was *worse* than
staying alone (1.41 at 12 sites), and `borrowed` covered 72%. No single site shows the shift, so the soft split
collapsed within three sweeps, and lowering its threshold from 3 nats to 0 barely helped (1.35 to 1.26).

We added models cut at fixed sizes and averaged over them. Their prior price is a true trade-off:

| Price, nats | 40 sites, shared | 40 sites, shift 0.8 | 12 sites, shared | 12 sites, shift 0.8 |
|---|---|---|---|---|
| No such models | 0.12 | 0.71 | 0.21 | 1.35 |
| -1 | 0.24 | 0.37 | 0.39 | 0.71 |
| 1 | 0.19 | 0.39 | 0.29 | 0.83 |
| 1.3 log(sites), with the later fixes | 0.12 | 0.52 | 0.19 | 1.00 |

With three sites and the small one three or four standard errors out, shrinkage gave 1.5 to 1.8. The prototype had left
limited translation off, since a limit of one standard error raised the shared error from 0.15 to 0.40. We let the limit
grow with the network (sites / 6, from 0.5 to 2.4). That gives 1.05 to 1.16 there, and costs three sites their shared
gain (0.41 to 0.69), and forty nothing measurable. No rule can both gain under agreement and never lose.

## Mistakes

- **Memberships were computed under the old spread and used under the new.** With five sites the fit oscillated, and a
  site 15 standard errors out was flagged in 0% of draws. Judging twice a sweep made it 98%. Forty sites had hidden this.
- **Splits won on unconverged hyperparameters.** A second family gained up to 10 nats on shared data merely by having more
  sweeps to tune the common ridge. That ridge is now learned once and held.
- **Splitting along the leading residual direction** missed half of interleaved families that were 40 standard errors
  apart, because seven noisy slopes outweighed one capped level. A cut along the level found them all.
- **Flagging by the fitted spread** flagged someone in 16-22% of sound networks of 6 to 12 varying sites. The test now
  averages over the spread that the other sites allow, as Student's does: 0-7%.
- **Tail scales in score standard deviations** suited 60M rows only. They are now multiples of each site's own error.
- **Choosing between the wide and the narrow start by evidence alone** let two odd sites among ten hide each other: the
  largest, 30 standard errors out, was flagged in 63% of draws. Favouring the narrow core by 7 nats rather than 2 made
  that 88%, with false flags unchanged at 0-4%, because under a true spread a narrow start widens by itself.
- **An equal share of the error rate for every site** missed large sites that were five or six standard errors out, and
  those are the ones that move the headline. End to end on `corrupt`, the headline's error was 0.21 of the pool's, against
  a target of 0.2. Spending half of the rate by rows, and easing the test once a site is found, gave 0.16 of face value's,
  but flagged 6% of networks with a slight true spread. A warier prior in that test gave 0.17 and 4%.

## Not solved

Three evenly spaced families are usually seen as one wide one, which is safe but gains nothing. A bias of 15 standard
errors at two or three of 10 to 16 sites is flagged only half the time.
