# What each optional stage of the learner gains

## The problem

A review doubted the neural network: 38 kB of code, six more rounds, and weights that carry no calibrated noise (K23).
[Its trials](shared-network.md) were of an earlier learner, which had no pooled search. The same was true of the stages of
[a site's own search](term-search.md). Any stage that the others now make up for could be deleted.

`python -m benchmarks.accuracy.stages WORLD STAGE... --scale S --seed N` runs one whole study, with its usual noise, and then the same
rows without each stage. Errors are in the oracle's standard errors, and widths are over the oracle's. A star marks an interval that missed.
Each cell is one draw, so a difference under about 1 in error or 0.2 in width shows nothing.

## The network

Forty sites. It trains only where its six trainers hold a million rows, and only if the sites' searches ended on faint directions.
So it changes no bit of a smaller study, and I did not run the plasmode worlds, whose tables have thousands of rows.

| World | Rows | Seed | Error, with | Without | Width, with | Without |
|---|--:|--:|--:|--:|--:|--:|
| `layers` | 6M | 101 | 0.0 | 7.0 | 1.54 | 2.64 |
| | 6M | 102 | -0.6 | 5.7 | 1.40 | 2.72 |
| | 3M | 102 | -0.3 | 4.1 | 1.41 | 2.46 |
| `tangle` | 6M | 101 | -0.6 | -14.1* | 2.26 | 4.21 |
| | 3M | 102 | 0.7 | -9.1 | 4.53 | 5.36 |
| `blind-1` | 6M | 101 | -5.2 | -6.5* | 3.58 | 1.98 |
| `blind-3` | 6M | 101 | -1.4 | -5.2* | 1.22 | 1.47 |
| `blind-7` | 6M | 101 | 3.4 | 5.7* | 2.20 | 1.70 |
| `waves` | 6M | 101 | -1.9 | -2.0 | 1.11 | 1.13 |

In `meridian`, `friedman` and `blind-2` it did not start. Over the nine draws in which it did, the root mean square error was 2.2 with it and 7.3 without. All nine
intervals covered with it, and five without. **It stays.**

I expected it to cost time everywhere. In `waves`, where it gains nothing, a study took 101 core-seconds against 42. Elsewhere it took from 0.5 to 1.4 times as long as a study without it, probably because the
search otherwise runs all its cycles. The machine was overloaded, so those times are rough.

## A site's search

3M rows at forty sites, on seed 101 unless it says otherwise. Cells are error / width.

| World | As it is | No proposals | No points scores | No cuts | No refining | No directions | No own terms |
|---|---|---|---|---|---|---|---|
| `warning-score` | -0.6 / 1.11 | 4.1 / 1.95 | 3.9 / 2.03 | -0.4 / 1.13 | | | |
| The same, seed 102 | 2.3 / 1.22 | | 5.0 / 2.38 | | | | |
| `protocols` | 0.3 / 2.18 | 2.0 / 2.52 | | 2.8 / 2.85 | | | 7.6 / 2.06* |
| `pockets` | -0.4 / 1.37 | -3.3 / 8.98 | | -0.4 / 1.39 | -1.0 / 1.97 | | |
| `organs` | -0.2 / 1.11 | | -0.8 / 1.13 | -0.5 / 1.22 | -0.1 / 1.50 | -0.5 / 1.23 | |
| `mixed-terms` | 1.1 / 1.13 | | 0.9 / 1.41 | 1.0 / 1.18 | 0.2 / 1.19 | 0.7 / 1.17 | |
| `meridian` | 1.5 / 1.37 | 1.1 / 1.29 | | | 0.9 / 1.31 | 0.9 / 1.27 | |

Each stage but one has a world that needs it. The search for directions showed no gain in these three, but it cannot go alone: faint directions are the only sign that starts the
network. A simpler sign, such as a pooled search that is still gaining at its last cycle, would let that search be tried for deletion. Nothing was deleted.
