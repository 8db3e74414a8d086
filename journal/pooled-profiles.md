# The effect for kinds of patients, from sealed totals

## The problem

Release 0.4.0 has three estimators behind `predict`: a small basis, Fourier features with synthetic patients for their Gram matrix, and
each arm's regression for tiny networks. They fill about 2,000 lines and read each site's own sums, which sealing hides. The path
from totals had no profiles at all, and the contract's OMOP study has modifiers.

## The choice

One Bayesian regression of the doubly robust scores on shared features, with the exact Gram matrix in the sealed sums.

- **A usual patient's vector of features has length 1.** So the noise on each sum does not depend on how many features there are, and it is the
  same in every direction, which the likelihood can hold exactly. A row that is longer than 2 is weighted down. That weight depends on the
  modifiers alone, so it does not bias the regression.
- **The Gram matrix is sent whole.** That limits the features to about 160, and makes a summary five times as large at a million rows
  (107 kB against 21 kB). In return there are no synthetic patients, and a modifier's curve is the same fit on fewer features.
- **Two priors.** Each group's variance is found by MacKay's iteration. The estimate uses it plus 0.3 of its standard error. The interval
  uses it plus 3 standard errors for a plain term, 1 for a slow wave and 0.7 for the rest. A prior at the likeliest variance
  often falls to zero for a real but weak effect, and its interval then vanishes. These factors were set by that reasoning, and not tuned.
- **What the features cannot follow** is taken from the spectrum of a jump: beyond *m* waves lies 1/*m* of the last group's variance.

## Trials

Four modifiers (two numbers, a flag and three levels), five confounders, default noise, the whole pipeline, 300 new profiles a draw. Each
cell is root mean square error, coverage and mean width, **from totals / from sites' summaries** (method 5's older path, which is 0.4.0's).
There are 8 draws a row, and 3 at a million rows, so differences of a fifth are within chance.

| Rows, sites, outcome | Shape | Error | Coverage | Width |
|---|---|--:|--:|--:|
| 1,500, 3, continuous | flat | 0.115 / 0.084 | 99 / 100 | 0.79 / 1.10 |
| | linear | 0.155 / 0.151 | 99 / 100 | 0.82 / 1.82 |
| | bowl | 0.187 / 0.373 | 99 / 83 | 1.10 / 1.13 |
| | step | 0.195 / 0.212 | 94 / 93 | 0.83 / 1.39 |
| | interaction | 0.325 / 0.319 | **84** / 91 | 0.84 / 1.66 |
| 6,000, 6, continuous | flat | 0.060 / 0.034 | 99 / 100 | 0.41 / 0.72 |
| | linear | 0.073 / 0.077 | 99 / 100 | 0.44 / 0.60 |
| | bowl | 0.098 / 0.116 | 98 / 100 | 0.47 / 2.00 |
| | step | 0.114 / 0.140 | 98 / 93 | 0.58 / 0.61 |
| | interaction | 0.141 / 0.290 | 98 / 91 | 0.65 / 1.09 |
| 60,000, 6, binary | flat in log odds | 0.011 / 0.008 | 99 / 100 | 0.061 / 0.066 |
| | linear | 0.013 / 0.012 | 98 / 100 | 0.063 / 0.067 |
| | bowl | 0.019 / 0.020 | 93 / 100 | 0.069 / 0.139 |
| | step | 0.018 / 0.022 | 97 / 94 | 0.079 / 0.095 |
| | interaction | 0.025 / 0.026 | 100 / 100 | 0.189 / 0.177 |
| 1,000,000, 10, continuous | flat | 0.006 / 0.006 | 100 / 100 | 0.039 / 0.109 |
| | linear | 0.009 / 0.008 | 98 / 100 | 0.051 / 0.055 |
| | bowl | 0.023 / 0.023 | 98 / 100 | 0.054 / 0.090 |
| | step | 0.030 / 0.038 | 96 / 95 | 0.147 / 0.161 |
| | interaction | **0.027** / 0.019 | 100 / 99 | **0.185** / 0.088 |

The worlds of 6,000 rows were seen while the design was changed. The others were run once, afterwards.
With no heterogeneity, the test rejected in 2 of 48 draws of 32,000 rows, and its statistic had a correlation of 0.87 with that of a test on the true scores.

## What failed

The first design had errors of 0.205 for the bowl and 0.260 for the interaction at 6,000 rows, and covered 85% of the latter. Its noise had as
much variance as the sampling in a usual feature. Four changes together gave the table's figures; they were not measured singly.

- The noise on the scores grew with the outcome's bounds, and with the root of the headline's noise. It is now that of a usual patient until the study is large.
- The Gram matrix had a count's noise, though a triangle of products has length 0.7.
- A ridge for the worst direction of that noise was added to every direction.
- Cosines in the normal score are far from orthogonal, and follow a bowl badly. They are now cosines in a widened rank, with a parabola.

Cells of the modifiers were considered, since a patient is in just one. Beyond three modifiers they are too coarse, and tables of pairs need the same Gram matrix.

## Left

- A flat effect is estimated with 1.3 to 1.8 times the old error, since no group's variance is let fall to zero.
- Interactions in very large studies have too few features, and in very small ones too narrow a prior.
- A site's profiles have the network's shape. Families of sites with different shapes need each large site's own sums.
- Features are evaluated for every row. Adding rows into cells first would be far quicker where modifiers are few.
