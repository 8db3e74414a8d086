# A synthetic OMOP network with known effects

## The problem

`fedeffect synth` wrote only flat tables, and Eunomia has no known effect. We needed OMOP tables with a truth for any pair of drugs, outcome, estimand and
time at risk. They had to be cheap enough for coverage studies, and able to fill a site of 8M patients. `synth/omop/` was model-written from the manual,
without sight of the estimator, its tests or its journal. No coefficient has changed since the product first ran on it.

## The design

Only the chosen options were built. The others were rejected by argument, so they have no numbers.

| Choice | Why | Rejected |
|---|---|---|
| Every law reads the history as recorded in days -365 to -1 | The default covariates then suffice, so any bias is the analysis's | Laws of a hidden frailty. They are more lifelike, but leave a bias that no estimator can remove |
| A family of codes confounds, and its forms do not | A site that codes coarsely loses nothing, if ancestors are used | Effects of forms, which such a site would hide |
| Hazards are constant on a clock that runs as days^0.8 | Early risk is higher, yet the chain of treated, stopped, ill and dead has a closed form. The truth has no outcome noise | Drawing both potential outcomes. At a risk of 0.03%, a cohort of 80,000 has only about 24 events an arm |
| No drug changes the hazard of death | A null outcome is null in risk and in hazard alike | Effects on death, which would move every negative control's risk |
| One indication and one day 0 a patient | One draw serves all 17 comparisons | Switching among the six drugs. A switcher is a new user in another pair, on another day 0. So switches occur only where exactly two drugs are on offer |
| Chunks of 2,048 patients, with separate streams for the baseline, the course and the records | The truth needs only the first. A site is the same alone or with others | Threads. One core passes the target, and each node writes its own site |

One guess was wrong. Records first scaled with frailty alone, which gave a sick hospital 480 events a patient where 300 were meant. The records that cause
nothing now make up the difference.

The package has about 1,290 lines, against an aim of 900.

## Is the truth right?

`tests/synth/test_omop.py` rebuilds cohorts from the Parquet and CSV files by the manual's rules. Every patient's arm, last day and status match.
The product's cohorts were also within a few rows of the truth's, in the 13 runs whose counts were read.

An oracle that weights what happened by the true chances of treatment and follow-up finds the truth. These are hazard ratios in cohorts of 1.8M, on seed 1.
The oracle's standard error is 0.6 to 1.3%.

| Study | Truth | Oracle | True propensity, no censoring weights | Crude |
|---|---|---|---|---|
| `study` | 0.812 | 0.806 | 0.777 | 0.981 |
| `on_treatment` | 0.706 | 0.699 | 0.640 | 0.808 |
| `arthritis` | 1.292 | 1.299 | 1.338 | 1.050 |
| `admissions` | 0.652 | 0.648 | 0.640 | 0.813 |

## Speed

On one core of a shared AMD EPYC, with the truths of all five studies:

| Site of `omop-large` | Events | Core-seconds | Events a second | Peak MiB | Parquet |
|---|---|---|---|---|---|
| 2M patients, written to disk | 623M | 114 | 5.5M | 287 | 2.5 GB |
| 8M patients, encoded and then discarded for lack of disk | 2,491M | 531 | 4.7M | 412 | 9.9 GB |

The second ran while the machine was overloaded. Memory grows by about 20 MiB a million patients, probably for Parquet's footers. A cohort of 80,000 takes 2.7 s
to write at 40 sites, and 4.0 s at 200. Its truth alone takes 0.6 s for one outcome, and 4.1 s for 180.

## The product's first runs

`benchmarks/omop_truth.py` at `ae308f55`, with three coordinators, on seeds 1 to 10 of `omop`. Cohorts have about 32,000 patients at eight sites.

| Figure | Intervals that cover |
|---|---|
| The main risk difference, and its hazard ratio | 10 of 10 each, in each of the five studies |
| 79 secondary differences | 753 of 790 |
| Their hazard ratios | 748 of the 781 that were given |
| 100 negative controls | 949 of 1,000 |
| The risk under each arm | 90 of 100 |

**On treatment, the estimates are biased.** The treated arm's risk is 0.0033 ± 0.0005 below a truth of 0.050. Comparing with the oracle on the same draws takes out
much of the chance. Cells give the log hazard ratio less the oracle's, with its standard error over seeds.

| Study | Seeds | The product | True propensity, no censoring weights |
|---|---|---|---|
| 8 sites, intention to treat | 10 | -0.023 ± 0.010 | -0.041 |
| 8 sites, on treatment | 10 | -0.040 ± 0.016 | -0.087 |
| 8 sites, arthritis | 10 | 0.013 ± 0.010 | 0.036 |
| 8 sites, admissions | 10 | 0.008 ± 0.014 | -0.014 |
| 40 sites and 80,000 patients, intention to treat | 2 | -0.034 | -0.042 |
| The same, on treatment | 1 | -0.055 | -0.076 |

The errors follow those of ignoring informative dropout, at a third to four fifths of their size. That suggests that the censoring model misses much of the sickness that the codes
carry, but the cause was not isolated. At 40 sites two of the three main intervals missed, both on seed 1: 0.737 (0.686 to 0.791) for 0.810, and on treatment
0.636 (0.582 to 0.696) for 0.707. About half of each error is chance, since the oracle gave 0.764 and 0.672. The machine was too loaded for more seeds, or for 200 sites.

The overlap histogram overstates the tails. On seed 0 it puts 2,211 treated patients above a propensity of 0.95, where 593 truly are, and 907 controls below 0.1,
where 196 are.

[The censoring](sparse-censoring.md) and [the histogram](sparse-doubts.md) have since been mended.

One alarm was false. The arthritis difference was 0.0030 ± 0.0008 too low over the ten seeds, but so was the oracle's. On seeds 11 to 70, the oracle's log hazard ratio
is within 0.005 ± 0.007 of the truth.
