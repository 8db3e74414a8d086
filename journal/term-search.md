# A search that sees the treatment

## The problem

[The first search](nuisance-map.md) left 20 standard errors (SE) of bias in `warning-score` at 60M rows and 5 in `pockets`,
and took a third of a study's time. One site of 400,000 rows found under half of the score's 42 steps, although most had a
chi-square near 100. That is a weak search, not a statistical limit.

Bias at 60M rows is measured here without noise: sites search 400,000 rows each, the union of their terms is fitted to the
*true* probabilities at two other sites, with a spline for the link, and the remainder is taken. That is the map's own share,
before [the probe](bias-allowance.md) removes any. Figures along the way are one draw with three sites; the last table has six
sites and a seed not used before. CPU times are from a busy machine, so compare them only within a row.

## A bug hid the treatment

We wanted to stop when a stage's best candidate gained little, and so looked at that gain for the first time. It was 1,278
for a term whose true statistic was near zero. All models share one curvature, which includes the arm. The treatment model
does not use the arm, so its score there is about n, and projecting it out went wrong in two ways:

- At a large site the curvature comes from a subsample, whose error was multiplied by that score. Each stage added its full
  quota of 100 terms, nearly all junk, and the refit then dropped them.
- At a small site the curvature is exact, and the projection cancelled the treatment's score. The search saw the outcome alone.
  Zeroing the treatment's score on purpose reproduces the old biases at 8 sites of 1,500 rows: 1.96, 1.63 and 1.23 SE in
  `steps`, `products` and `mixed-terms`, against 1.89, 1.47 and 1.27.

The earlier entry blamed its junk on using one curvature for two models. So did we, and nearly built a second one.

With the search awake, its tolls were too low. At 16,000 rows and 50 covariates it kept eight directions made of noise, and
the outcome model's error rose from 0.061 to 0.082. A direction's toll now grows with its weights (0.056).

## What each change bought

| Change | World | SE before and after |
|---|---|---|
| A bump among the atoms | `pockets` | 10.0 to 2.3 |
| Steps in single covariates first, six peaks to a histogram | `warning-score` | 36 of 42 steps in half a second |
| Then thresholds on their sum; missing items sought among rows near a threshold | `warning-score` | 21 to 1.4 |
| The bug above | `steps`, prototype `rules` | 1.4 to 0.2, 2.2 to 0.6 |
| Rules of five cuts | A tree five deep; rules of four | 6.7 to 2.7, 6.2 to 1.1 |
| Offering steps at cuts that other terms have found | The same | 2.7 to 1.4, 1.1 to 0.9 |
| [A site's own terms](#a-sites-own-terms) | `protocols` | 47 to 3.3 |

**Order mattered more than power.** The old second layer came last, when products had already papered over the thresholds.
But a score tried first can cheat: with a threshold between every two totals it is a lookup table, and it kept a small tree
from being found at all. So one stage of products competes with it. That costs something where both are true: a threshold on
a count of seven two-way rules went from 7.4 to 18 SE (it was 30).

Long rules need no new kernel. Their first cuts are computed as one unit of the second layer, which eight bits hold exactly.

## Time

Stages run on a tenth, a third and all of the rows, and a level ends when its best gain is small. Meridian takes five stages
and one pass of candidates over all rows, where it took seven and three. The screen sums only a line and five steps for each
covariate, and judges 11 other shapes by their regression on those. The guesses are the last stage's leavings, and need no pass
of their own. One Meridian site on AVX2 went from 9.1 to 3.4 core-seconds. Small sites gained nothing: eight of them take 1 to 4
core-seconds in all, as before.

## A site's own terms

In `protocols` each hospital has decision trees of its own, which no shared map can hold. Every site of 20,000 rows or more
now runs one stage with its fitted predictors as covariates, and goes on only if that stage found something.

| Test for going on | Result at three sites of `protocols` |
|---|---|
| The outcome's gain, on 40,000 rows | None went on: 42 SE |
| The same on 131,000 rows | Two did: 10.6 SE. A site of `organs` did too, for nothing |
| The product of the two models' changes, on 131,000 rows (kept) | All did, at 141 to 772: 1.7 SE. Thirty-six sites of other worlds showed 55 at most |

The test costs 0.2 to 0.7 core-seconds, and the search and second correction about 2 more. The terms are chosen on the rows
that they score, as the map's are.

## Small studies

On RHC, with six sites of 300 to 1,700 rows, the best of the idle candidates scores about 28. Distances are from the linear
reference, in its SEs, as means over 6 or 12 seeds. Biases are at 8 sites of 1,500 rows.

| Rule | RHC | Width with proxies | `steps` | `products` |
|---|---|---|---|---|
| The old search | 0.54 | 1.03 | 1.89 | 1.47 |
| The new one, with a large site's tolls | 1.27 | 1.49 | 1.52 | 0.76 |
| A toll of 28 at small sites | 0.91 | 1.60 | 1.56 | 0.88 |
| That, and no guesses | 0.75 | 0.98 | 2.36 | 1.39 |
| That toll, and guesses that three sites share (kept) | 0.75 | 0.98 | 1.72 | 0.91 |
| Lines alone (`features = 1`) | 0.19 | 1.11 | | |

RHC now learns no terms, and its distance is the cosines' doing. The old 0.54 seems to have been luck: seeds hardly change
which noise terms are chosen, and no rule that we tried brought it back. The earlier entry rejected a vote on guesses. That
vote was on whole sets of covariates; this one is on pairs, and the allowance that it harmed has been replaced.

## Result

| | 60M rows: old, new | Core-seconds a site | Ordinary size, six draws: old, new |
|---|---|---|---|
| `warning-score` | 21.3, 0.6 | 4.4, 2.2 | 1.6, 1.6 |
| `pockets` | -6.7, -0.4 | 8.2, 3.3 | -3.3, -1.6 |
| `meridian` (ordinary: `bedside`) | 0.3, 0.3 | 5.5, 2.7 | 0.3, 0.2 |
| `products` | 1.0, 0.7 | 2.6, 1.3 | 0.3, 0.3 |
| `steps` | 0.0, -0.2 | 5.1, 2.3 | 2.0, 1.4 |
| `waves` | -0.2, -0.3 | 3.8, 1.9 | -0.5, -0.3 |
| `layers`, without the shared network | 27, **32** | 6.3, 2.4 | 2.4, 2.1 |
| `mixed-terms` | 2.1, 0.7 | 8.9, 2.9 | 1.1, 0.6 |
| `friedman` | -0.3, -0.2 | 10.9, 4.8 | -0.2, -0.1 |
| `organs` | -0.9, -1.0 | 7.2, 3.1 | -0.1, -0.1 |
| `protocols`, without sites' own terms | 32, **41** | 6.6, 3.1 | 2.9, 2.1 |
| Prototype smooth | 0.6, 0.6 | 9.0, 4.0 | 1.2, 0.8 |
| Prototype rules | 0.5, 0.5 | 9.3, 4.6 | 1.7, 1.0 |
| Prototype dense | 1.7, 2.0 | 10.2, 6.1 | 2.1, 1.8 |
| A tree five deep | 21.2, -0.2 | 7.4, 3.4 | |
| Rules of four cuts | 19.8, 0.0 | 9.0, 4.3 | |

At 60M rows the maps are also a third smaller; at ordinary size they are larger. Through the real Fit rounds and correction,
with noise, `organs` went from -0.6 to -1.3, `mixed-terms` from 3.3 to 1.6 and `meridian` from 1.9 to 1.3.

## Tried and dropped

| Idea | Result |
|---|---|
| A lower toll on directions while rows are few | 7% less bias for 22% more time |
| Seeking directions again on all rows | No less bias, 13% more time |
| A broken line across the whole of each predictor, beyond the bends at its ends | 0.06 to 0.34 SE less in seven worlds, but scores 0.6% more spread out |
| At ordinary size: lower tolls, 100 guesses, a wider prior for guesses, twice the candidates, twice the stages | Each within 0.2 SE. What is left there is too faint for a site of 16,000 rows |
| No guesses at 60M rows | 8% more bias, with under half the terms |

## Still beyond the search

With three sites: a threshold on a count of compound rules (18 SE), thresholds on oblique sums (5.7), quick waves and a
chequerboard (5.6). Smooth shapes such as a maximum, a shell or the nearest of eight prototypes left 11 to 76, and are work for
the shared network. The count would need whole rules as units, and a check on their cells before they are sent.
