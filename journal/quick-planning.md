# Cheaper planning rounds

This supersedes what [quicker fits](fast-fits.md) says of Map and of curvature on fewer rows.

The search [later took two threads](small-runs.md), and [training became cheaper](training-steps.md).

## The problem

The rounds before Score took 8.8 of a cold Meridian study's 12.4 s on 40 two-core machines: Map 4.8, curvature 2.8 and the gradient 1.2. The aim
was 3 s. **Curvature now costs a site a quarter to a third as much. Map gained 1.2 to 1.6 times, so the aim is missed.**

## How changes were judged

Fifteen sites of 25,000 to 800,000 rows plan, and two more of 800,000 rows then fit and are compared with the true models. Those two matter most, since
the sites that hold most of a network's rows take no part in planning. Every variant ran on the same two draws of 16 worlds, of which 29 to 32
finished. Errors are the mean change in the log of the root mean square error, in percent. Their standard error is about 1, and mostly
comes from the search taking another path. Bias is the mean size, in the standard errors of 60M rows, and was 0.94 to 1.10 before, by which draws finished.
`python -m journal.paths.quick_planning` runs the variants on today's code. These runs judge the models, and not the intervals' coverage.

Times are from shared Zen 5 machines, on which one run of the same work took from 1.8 to 2.6 s. A ratio under 1.2 means little.

## Result

Core-seconds at a site on one thread, in `meridian`: the median and range of four alternating runs on two machines, or three for the new AVX2 code.

| | AVX-512, before | After | AVX2, before | After |
|---|--:|--:|--:|--:|
| Map | 2.4 (2.0-2.9) | 1.9 (1.8-2.6) | 4.3 (4.0-4.8) | 2.7 (2.2-3.0) |
| Curvature | 1.22 (1.18-1.28) | 0.32 (0.27-0.41) | 1.7 (1.5-2.1) | 0.55 (0.54-0.57), two runs |
| Gradient | 0.38 (0.29-0.39) | 0.26 (0.18-0.31) | 0.51 (0.39-0.56) | 0.42 (0.36-0.47), two runs |
| The coordinator's pooling | 0.24 (0.19-0.30) | 0.16 (0.08-0.17) | 0.34 (0.26-0.47) | 0.28 (0.24-0.32), two runs |
| Curvature sent, MB | 6.2 from 8 sites | 3.3 from 9 | | |

Over all the worlds, Map cost 1.3 times less. The propensity's error changed by -1.7%, the outcome's by +1.1%, and the bias from 0.94 to 0.87. The
lower trust [below](#the-step-overshoots-for-a-site-unlike-the-rest) then took 0.5% off the outcome's. Sites of 150,000 and 25,000 rows lost 2.9% and 2.0%.
An earlier setting of the search changed the two errors by -1.6% and -2.0% with an eighth of the rows, and by -1.3% and -0.6% with a fiftieth.

Other studies, on one busy machine with AVX-512. Core-seconds a site, as the median (range) of three alternating runs:

| | Before | After |
|---|--:|--:|
| Map with 1,000 covariates, on 100,000 rows | 5.6 (4.6-5.9) | 2.2 (1.9-2.4) |
| Curvature, likewise. Such a site reads all its rows as before | 3.6 (3.0-3.7) | 3.3 (2.3-4.3) |
| The turns for 4,000 Fourier features, on 800,000 rows | 4.0 (3.2-4.0) | 1.9 (1.8-2.3) |
| Six turns of training | 5.7 (5.3-6.2) | **5.8 (5.6-6.5)** |
| Map on 80,000 rows | 1.4 (1.2-2.1) | **1.4 (1.3-1.4)** |

## Curvature from a rough fit

An earlier trial found that the exact Newton step did not make up for a first fit on 200,000 rows, and guessed that the ridge damped it.
**That guess was wrong, and so were our next two.** Removing the ridge, four times the rows for the matrix, and centring the sites' departures each changed
nothing. There were two other causes.

| First fit | Sites may fall back on | Curvature from | Propensity | Outcome |
|---|---|---|--:|--:|
| 800,000 rows (before) | The step's start | The largest sites | 0 | 0 |
| The same | Nothing | The largest | -0.8 | -0.3; -2.4 without `blind-1` and `blind-3` |
| 200,000 | The start | Any, by a hash | 1.0 | 5.4 |
| 200,000 | Nothing | Any, by a hash | 1.3 | 6.0 |
| 200,000 | Nothing | The largest | -0.6 | 0.9 |
| **131,072, sent in 8 bits** | Nothing | The largest | 0.3 | 1.0 |
| The same, with three steps and one matrix in the first fit (chosen) | Nothing | The largest | 0.3 | 1.1 |
| 131,072 | Half of the step | The largest | 0.8 | 4.2 |
| 131,072 | The start, each with its best slope | The largest | 1.5 | 11.8 |
| 100,000, at twice the sites | Nothing | The largest | 0.7 | -0.9 |

- **The safeguard did the harm.** A site chose between the step and its start on 16,384 rows. Our reading is that its own effect and slopes move that
  comparison by more than the step does, so it often took the rough start. Every cleverer choice was worse. The start is now sent only where it rests on
  half of the step's rows or more. A site can still take half of the model, or none.
- **Curvature must come from the sites that dominate the gradient.** We tried to spread the load by a hash over all sites with enough rows. But
  sites' case mixes differ, so the matrix no longer matched the scores.
- Twice the sites would do a little better, for more core-seconds and twice the bytes.

The rough fit took curvature from 1.4 to 0.75 core-seconds. Counting pairs by bits, and replacing only the entries that need it, took it to 0.59 with the same
bytes sent. Eight bits halve those bytes, and let the coordinator square a factor with the integer kernel. Small factors keep 16 bits.

### The step overshoots for a site unlike the rest

In one draw of `blind-1`, the step doubled the outcome's error at every site, with rough or whole fits alike. One site that had sent no curvature pulled
ten times harder along the step than the others did, and the largest moves were in the tails of the network's outputs. The start used to hide this. The step's trust
now holds a mean squared departure of 0.01 against a site, where it was 0.05. That brought the error to 1.3 times the old one, and cost no other world anything.
**That draw is still worse than before.** Eight times the damping did nothing.

### A pool of the same ten patients

With other terms in its map, a test of small cells failed. Small entries are replaced by chance times an affinity, which is pooled over 20 pairs and 220 patients.
Products of two flags with other atoms had filled a pool with the same ten patients. Only pairs of plain flags are pooled now.

## Map

| Change, by itself | Map's gain | Propensity | Outcome | Kept |
|---|--:|--:|--:|---|
| Cross-tables for the screen, native layers for directions, scores from kept residuals, and one vector addition in histograms | 1.14 | 0.0 | -0.6 | Yes |
| Then an early stage repeats only after a gain of 100, and directions are sought again only if some were found | 1.2 more | -0.4 | -0.2 | No: `waves` lost 11% |
| In its place a gain of 50, and two longer searches for directions | 1.15 more | -1.7 | 1.1 | Yes |
| One stage on all rows | 1.26 | 0.9 | 0.6 | No: bias 1.10 to 1.25 |
| One search for directions | 1.11 | 0.5 | -0.1 | No: `waves` lost 8% |
| Half the parents and candidates | 1.06 | 1.2 | 3.8 | No |
| Eight sites of 200,000 rows, for six of 400,000 | 1.3 a site, none in all | 6.5 | 5.0 | No: bias 1.36, and 14% more terms |
| Three cosines a number and no slopes by arm, in the search's additive model | None | 0.2 | 0.2 | No |

Errors are against the old code. The third row's include the rough fit's. **Rows matter more than stages or candidates,** which is why spreading the search over more sites fails: a faint term is seen only by a site with rows enough.

**Cross-tables.** The screen summed every parent times six probes of every covariate, as a product of matrices. Steps and flags are binary, so two
numbers or six flags fit one table of 64 cells. The kernel sorts rows by cell, and adds each row's weighed parents once a table. We counted on five times, and
the screen went from 0.97 to 0.66 s with AVX-512, whose byte products are hard to beat. It waits on the second-level cache, and on adding short runs to the totals.
AVX2 has no such product, and gains more.

**A wide study** carried all its covariates through every stage, and its rows did not fit in memory. After the additive fit, those that the screen
would not use are now summed into one covariate for each model. In four draws of `wide` at two sites, that alone took Map from 5.0 to 1.9
core-seconds. The two errors each fell by 2 to 3%, and the bias from 2.3 to 1.7.

**A second thread gave Map nothing:** 1.8 to 2.3 s of wall time against 1.8 to 2.6, for 30 to 55% more core-seconds. Two threads of one long kernel scale
perfectly on the same machines. Chunks four times as long, and a shorter switch interval, changed nothing. We suspect the cost of passing the interpreter between cores
in passes of a few milliseconds. So the search takes one thread.

## Fourier features

The turns that return curvature times a direction take 200,000 rows, and the gradient still takes all. Over one-site and five-site networks the turns' cost fell from
15.3 to 7.0 core-seconds. The propensity's error rose 1.6%, the outcome's fell 0.4%, and the bias went from 4.27 to 4.13. Half of the coordinator's time went on folding a matrix
that needed no folding.

## What is left

- **Map's profile is flat:** the screen a quarter; ranking, refitting, refining, histograms and directions a tenth to a fifth each. Using the second core would need
  a whole pass in one native call.
- **One Fit round would do** if Map also returned the sites' coefficients, since their average is a start as good as the rough fit. We put that at 0.9 s. It was not built: those coefficients
  have seen both folds, would leave a site with less thinning than sums get, and do not exist for the models that only follow the map.
- **Training** spends 40% of its time in kernels, 17% reading and the rest in Python. A shorter path for its small products gained nothing that we could measure.
- **Narrow cohorts still ask the largest hospitals,** which alone have the rows. By the trial of 200,000 rows, sparing them would cost accuracy.
- Terms are not pruned after the pooled fit, and nothing is reused between studies with different outcomes.
