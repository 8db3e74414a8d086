# Learning the features

The search described here was [later rebuilt](term-search.md), which overturned some of these explanations.

## The problem

At 60M rows a standard error (SE) is 0.0001, and the score's bias is the product of the two models' errors. In the
prototypes' harsh worlds, 4,000 plain Fourier features left 84 SE, so the first guess, that unlearned features would
do, was wrong by two orders of magnitude.

Bias here is the remainder against the true models, in SE. The worlds are the prototypes' (smooth, rules, dense: 50
covariates) and the synthetic ones that are not held out. Each figure is one draw a world unless it says otherwise.

## What the prototypes tried

| Map | Mean bias at 60M rows |
|---|---|
| Linear terms | 282 |
| 1,000 or 4,000 isotropic Fourier features | 153, 84 |
| 1,000 frequencies in one to three covariates | 74 to 79 |
| The same, kept by their gradient over 17 rounds | 9.6; with thresholds 7.1; with sites' tuned frequencies 4.4 |
| One site, one round: cosines, rules and sparse frequencies | 12 to 13 |
| With directions too (970 features, 8-bit codes) | 3.1 in the median, 1.2 to 11.2 |
| LightGBM at one site | 21 |

Rules or trees kept at each site removed only 30 to 50% of what a map without rules left. 8-bit codes alone cost 0.6
to 2.3 SE, so ours have 12.

## One kind of term

The prototype had three kinds of feature and three searches. Here every feature is a product of up to three atoms,
so one matrix product screens them all, and 4,000 features share a few hundred atoms.

Nine worlds; the map is learned on 600,000 rows of one site, and fitted to the true probabilities at another:

| Step | Terms | Mean bias |
|---|---|---|
| Forward selection on one curvature for both models, no directions | 300 | 17.5 |
| With directions | 300 | 10.7 |
| Refit before dropping; Gauss-Newton on knots, widths and directions; jumps from full histograms | 58 | 5.3 |
| The union of four sites' terms, 400,000 rows each | 203 | 1.6 |

What each failure taught:

- **The first maps were four-fifths junk.** One curvature for two models is wrong by tens of percent, and that much
  of a strong term's statistic spilled onto its neighbours. It is still used to add terms, but dropping now follows a
  real refit.
- **Selection cannot tune.** A sigmoid in nearly the right place leaves an error just under the toll, and thirty of
  those made 4 to 10 SE. A fitted parameter costs a chi-square of 1, where a missed term costs 12.
- **Smooth terms paper over jumps,** and then no step near them looks useful. One rule so hidden cost 7 SE. The
  residual's sawtooth gives the jump away in a histogram with a bin for every code.
- **One site's map fails at other sites.** A conjunction that was rare at the searching site cost 0.4 SE there and 3.1
  at another. The union was meant as a guard against a corrupt site, and turned out to be the largest gain.
- Directions start from a network of 32 hinge units. On 15 true indices, the best unit's correlation averaged 0.85
  after 400 steps and 0.91 after 1,200 slower ones. Sixteen units gave 0.79, and 64 no more than 32.

## Ordinary sizes are harder than 60M

Bias in SE at 60,000 rows, with the largest site 8,000 to 16,000:

| | steps | waves | products | smooth | rules | dense |
|---|---|---|---|---|---|---|
| Only terms that a site is sure of | 3.5 | 7.2 | 0.8 | 1.8 | 3.4 | 5.5 |
| Lower tolls throughout | 2.2 | 5.7 | 0.3 | 1.3 | 2.3 | 3.4 |
| The same, with a tenth of the pooled penalty | 2.1 | 5.5 | 0.3 | 0.9 | 1.6 | 3.0 |
| Strict tolls, then guesses; directions at small sites too | 2.3 | 0.35 | 0.15 | 0.9 | 1.5 | 2.8 |

I had assumed that 16,000 rows were too few to find a direction, and planned none. That alone was the 7 SE in `waves`.

With 40 sites of 2,500 rows no site can see much. Asking 8, 20 and 40 of them, the last with votes on sets of
covariates, left 2.5, 1.2 and 0.5 SE in `products`, and 5.3, 4.5 and 3.7 in `steps`. The design would have pooled
gradient sums over seeded candidates instead. I did not build that: a site of 400 rows may send 133 numbers, and could
not then pool what was found. Such networks remain the weak spot (4 to 13 SE in harsh worlds, mostly inside the
allowance).

Guesses are not free: in IST they widen the interval from 1.02 to 1.09 times the trial's. When they seemed to move RHC by
0.7 SE, I made small studies demand several sites' votes for each. That was a mistake. With 8 sites of 1,500 rows it
took coverage in `steps` from 93% to 58%, since the guesses are also what the allowance sees by. And over ten seeds
RHC ended further from its reference with the rule (0.97 SE) than without (0.70).

## The held-out worlds broke it

At 60M rows every tuning world had under 3 SE of bias, and two held-out worlds had 20: `layers`, a random network with two
hidden layers, and `warning-score`, thresholds on a sum of about 66 small steps. Both were then released for diagnosis, so
they are no longer held out. Each is a function of a sum of functions, which no product of three atoms can follow.

| Remedy | `layers` | `warning-score` | A score of 12 items |
|---|---|---|---|
| None | 21.7 | 21.5 | 45.9 |
| 150 guesses a site, not 60 | | 20.8 | |
| Twice the directions | 18.4 | | |
| A second layer: directions over learned atoms (kept) | 19.5 | 16.9 | 0.7 |
| One site with a second layer, on 400,000 and then 1.6M rows | 37, 27 | 21, 20 | |

The second layer solves scores of ordinary length. It needs nearly every item first, and one site finds under half of 66.
I expected more rows to close the gap, and they did not. A deep network trained end to end, with its last layer shared,
was the next thing to try: see [a shared network](shared-network.md).

## Tried and dropped

| Idea | Result |
|---|---|
| Three Gauss-Newton steps a stage, not one | No change |
| A count of flags as a term, for 1,000 rare flags | 1.35 SE either way |
| A heavy-tailed prior for each coefficient | IHDP's plug-in root PEHE went from 0.94 to 0.97 |

Both folds share one map, so it has seen the rows that it scores. Over 30 draws at 60,000 rows, the estimate's error
against an oracle, less the remainder, was 0.01 ± 0.02 SE in `mild`, -0.06 ± 0.04 in `bedside` and -0.26 ± 0.06 in
`steps`, where it offsets some of the bias. A map for each fold would double the search for no gain.
