# Allowing for the bias that is left

## The problem

Learned models usually leave 0.2 to 2.6 standard errors (SE) of bias at 60M rows, and as much at 60,000. A plain interval then
covers as little as a third of the time. The allowance must cover that at no more than 3 times the plain width, and cost
at most 1.2 times where confounding is mild.

## What the prototypes tried

| Measure | Result |
|---|---|
| The change from half the features to all | Saw 5 to 31% of the bias |
| Residual sums over 1,000 to 2,000 fresh features | Saw 22 to 87%, and was wild at some sites |
| A share of the gap to an additive model | Covered in 4 of 6 fresh worlds |
| That gap, with three times the residual sums | Covered in 9 of 9, at 3.8 to 6.5 times the width |

## What predicts the bias

I began with the gap, and it says almost nothing about what a good map leaves. The bias removed by the *faintest* terms
says much more. At 60M rows, in SE, on an early version of the search:

| World | Bias | Removed by all learned terms | By those with Wald under 256 | Under 64 |
|---|---|---|---|---|
| waves | 0.22 | -572 | -0.30 | -0.19 |
| meridian | 0.22 | 19 | 1.95 | 0.75 |
| bedside | 0.36 | 14 | 1.96 | 0.33 |
| smooth | 0.44 | 100 | 0.71 | 0.42 |
| steps | 0.73 | 147 | 0.57 | 0.41 |
| rules | 0.86 | 129 | 1.64 | 0.43 |
| dense | 1.12 | 189 | 2.61 | 1.16 |

The reason is that terms' sizes have no gap at the search's threshold, so the mass just under it resembles the mass just
over it. In a trial, or under linear confounding, the faint terms are noise with independent signs in the two models,
and their product averages to nothing. It needs no round, no release and no second fit: only a projection with the
curvature that the site already has.

## Where it was blind, and what was added

- **Small sites find nothing, so nothing is faint.** With 40 sites of 2,500 rows, `smooth` had 2.7 SE of bias and an
  allowance of 0.3. Hence a share of all nonlinear confounding, which is 1 for the smallest searches and 0.0014 for the
  largest. That share goes by the sites that answered, so a failed Map round widens the interval.
- **One multiplier was wrong at both ends.** It gave 1.30 times the width in a mild world at 60M rows, while 8 sites of
  1,500 rows barely covered. It now falls slowly with the rows searched.
- **Shrinkage of linear terms** left 1.1 to 1.6 SE with 1,000 rare flags. A spike-and-slab prior brought that to 0.8
  (ten draws, 0.4 to 1.4), and a share of what the flags removed allows 1.4.
- **Shapes that the search cannot reach** left 20 SE at 60M rows with an allowance of 9 to 11, in two worlds that had been
  held out. Bias was 1 to 2.6 times what the faintest terms removed in the tuning worlds, and 4 to 12 times in those
  and in three more random networks. The guesses' part and the count of faint terms did not tell the two kinds apart. The
  size of the faintest part nearly does, and so does whether the search needed its second layer or most of its directions.
  Together they now raise the first part up to fivefold. **This is a calibration to the failures, not a cure:** it costs
  `dense` its width target in some draws (3.4 times), and a shape that leaves no faint trace would still be missed.
- **In a trial, guesses chosen on noise** widened IST's interval by up to 1.24 times. The allowance is now off where the
  propensity varies no more than noise would make it: 1.00 to 1.02 over ten seeds.
- Adding the allowance to 1.96 SE wastes width when it is small. The interval uses the folded normal's quantile.

## Results on the tuning worlds

The shares were chosen on other seeds of these worlds, so the figures flatter them. The accuracy benchmark has held-out worlds.

Seeds not used before, 60M rows, one draw each, before the second layer and the raise for crowding. Coverage is computed from the measured bias and a normal error.

| World | Bias, SE | Allowance, SE | Width | Coverage |
|---|---|---|---|---|
| easy | 0.40 | 0.18 | 1.02 | 94% |
| meridian | 0.79 | 1.02 | 1.36 | 97% |
| steps | 0.18 | 0.52 | 1.12 | 97% |
| products | 1.27 | 1.70 | 1.71 | 98% |
| dense | 2.56 | 4.12 | 2.94 | 100% |
| smooth | 0.67 | 1.94 | 1.83 | 100% |
| rules | 0.75 | 2.25 | 1.99 | 100% |
| waves | -0.28 | 2.18 | 1.95 | 100% |

With 8 sites of 1,500 rows, over 20 draws, `steps` has 1.8 SE of bias and an expected coverage of 95% at 2.05 times the
width. With 6 sites of 800 it was 85%: networks that small, with confounding that harsh, can still miss.

The allowance is loose where a few strong terms happen to count as faint: `products` at 60,000 rows has 0.4 SE of bias and
2.8 times the width. Judging terms by their pooled statistic, not by one site's, would mend that, and was not built.
