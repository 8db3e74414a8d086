# Synthetic worlds, and a benchmark that can fail

## The problem

A generator written by whoever wrote the estimator tends to share its basis, and then any method looks good. We also
needed about 35 scenarios, truths for networks, sites, subgroups and profiles, and 200M rows in bounded memory. A
hand-derived truth for each scenario would be 35 chances to be wrong with nobody noticing.

## What we chose

**The worlds were written without sight of the estimator or its prototypes,** from the list of targets alone, and
fixed before the estimator first ran on any. Confounding comes in unlike shapes: rules that suit trees, waves that suit
Fourier features, and products and a random network that suit neither. Some worlds are held out, and the benchmark
skips them unless asked. The first four, `layers`, `warning-score`, `pockets` and `tangle`, were released for tuning once
their results had been seen. `blind-1` to `blind-7` took their place.

**A world is a structural causal model,** evaluated lazily, with one random stream for each name, site and chunk. A
scenario replaces a few formulas, and the truth is an intervention that meets the same noise. Sites can be made on
separate machines, a truth needs only the columns that it depends on, and `corrupt` has the very patients of `sound`.

| Question | Chosen | Other way | Why |
|---|---|---|---|
| Truth for whom | The patients drawn | The infinite population | It is exact, and merges by addition. A population truth needs its own Monte Carlo, well beyond 60M rows. The price is that intervals over-cover slightly, by the effect's variance against the score's: about 0.0002 to 1 in `bedside` |
| The main effect's scale | Added to the risk | A log odds ratio | A profile then has an exact truth. With odds ratios it depends on every other covariate, so Meridian's other outcomes, which use them, have no profiles |
| What confounds | Recorded values, with blanks as a value | The true value behind a blank | Otherwise no estimator could be right, and at 60M rows that would show |
| Parallel writing | Threads | Processes | Formulas need not be pickled, and NumPy and Arrow release the lock |

One core writes Meridian's largest site, 8M rows of 67 columns, in 30 s and 187 MiB, as 193 MB of Parquet.

The tests check truths by routes that share no formula with them: weighting the recorded table by true propensities,
each proximal bridge alone, and weighting for censoring.

## A second set, with two laws

The first worlds had three things in common that an estimator could lean on unnoticed. One severity drove both treatment
and outcome, so whatever was learned from one served the other. Its shape was the same at every site. And all but
Meridian had 12 covariates, with the bends in the same eight. Eleven more worlds drop these in different combinations.
They too were written without sight of the estimator, and fixed before it ran on any. Four are for tuning. Seven are
held out, and this page does not say what they hold, since a description is enough to tune on.

Harshness is the bias that linear adjustment leaves, as a multiple of the effect. It is the partially linear estimate's
bias, computed from the true propensities and outcome means, with a fit at each of six sites of 6,000 rows, and with
indicators for blanks and levels. The range is over seeds 0 to 2.

| World | Bias / effect | Correlation of the two laws, at seed 2 | CPU seconds to draw 60M rows, from one chunk |
|---|---|---|---|
| `mild` | 0.01 to 0.02 | 1 | |
| `meridian` | 0.43 | 1 | 57 |
| The seven first shapes | 0.53 to 3.1 | 1 | 22 to 32 |
| `organs` | 0.24 to 0.29 | 0.90 | 47 |
| `mixed-terms` | 0.42 to 0.64 | 0.56 | 59 |
| `friedman` | 0.57 to 0.75 | 0.80 | 53 |
| `protocols` | 0.65 to 0.92 | 0.72 | 23 |
| The seven held out | 0.30 to 1.65 | 0.71 to 0.93 | 19 to 63 |

At that seed, at most 3% of propensities in the new worlds are outside 0.05 to 0.95, so they test shape and not overlap.

- **Laws are standardised on a reference population** of 12,000 rows. The first shapes were scaled by constants, which
  is how `pockets` went wrong, and why `layers` runs from 0.86 to 2.2 over three seeds. Standardising on each chunk
  would have been simpler, but a patient's risk would then depend on the other patients, and on the scale.
- **The first strengths were too alike.** With prescribers heeding each law about equally, the four open worlds all fell
  between 0.29 and 0.64, because only the overlap of the two laws confounds. They were spread out by that figure alone.
- **That no confounder is hidden is now a test.** It redraws the hidden factors and all noise, keeps the written
  covariates, and requires the same propensity and outcome mean to the bit. Every world passes but `latent` and its
  kin, which hide one on purpose and are left out.

## The peers at 60M rows

DoubleML takes minutes and gigabytes at the largest site. With a whole draw as the unit of work, one machine held each
draw, and a worker for each core could exhaust its memory. Now each large site is a job with its own file and its own
process. Jobs are dealt to shards largest first, and start only while their estimated memory fits. At 640,000 rows
the peak was 0.83 GiB with 12 covariates and 1.7 GiB with 50, which points to 7 and 17 GiB at 8M. Their files are keyed
by the generator's and the peers' code alone, so they are computed once while the estimator changes.

## The peer had to be made stronger

We first took LightGBM's defaults for site-alone DoubleML. At small sites they overfit the propensity so badly that
doing nothing clever would have met "a fifth of site-alone". Root mean squared error in `shared`, 40 draws:

| Site's rows | Oracle with the true models | Defaults | Leaves by size, half the learning rate | Leaves and trees by size |
|---|---|---|---|---|
| 404 | 0.54 | 3.49 | **0.62** | 0.79 |
| 673 | 0.38 | 2.89 | **0.48** | 0.57 |
| 4,132 | 0.17 | 0.33 | **0.20** | 0.19 |

The benchmark uses the bold column, which is within 1.3 times the oracle. That makes our small-site targets up to six
times harder than they would be against the defaults.

## What went wrong

- The truths of Meridian's 200 studies first took 47 s for 600,000 rows, which would be 78 core-minutes at full size.
  Each study recomputed its arms and copied its subgroups' rows. They share 25 pairs of treatment and outcome and 8
  cohorts, so each study is now one small matrix product. That takes 12 s for 800,000 rows.
- `pockets` first had a severity with mean 1.5 and standard deviation 1.8, which made it a test of overlap and not of
  shape. It was rescaled before any estimator saw it.
- In `censored`, the crude difference in recorded events happens to be near the truth (-0.040 against -0.038 at seed 1):
  confounding and censoring pull opposite ways. So a right answer there says little unless the models are adjusted
  and the interval covers over many draws.
