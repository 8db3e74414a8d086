# Censored outcomes as one more score

## The problem

Dropping censored rows was 2.2 standard errors out at 5,000 rows, and 12 at 200,000. The remedy had to use the same
rounds, and cost at most three times the main job.

## Where the hazards come from

| Option | Shared models | Verdict |
|---|---|---|
| A logistic hazard for each interval, cause and arm | 60 | Not built: twenty times the fitting, and censoring within an interval is a bias that no sample size removes |
| Cox models fitted across sites | - | Not built: risk sets at event times must leave the site, and it is a second pipeline |
| **The chance of each ending, then Cox models at the site** | 3 | Chosen |

Whether follow-up ended in the event, in death or in censoring is known for every row. So those are three ordinary
labels for the shared models, with all their learned features. If hazards were constant, the three chances would give
the three hazards exactly. A site takes those as indices, and fits a Cox model on them for each cause and arm.

## Are the Cox step and the augmentation needed?

Each figure is the estimate minus that from the same patients uncensored, in points of risk. Noise is about 0.04 in
the first two columns (three draws of 400,000 rows) and 0.09 in the third (two of a million).

| Variant | Weibull hazards | Censoring not proportional | Heavy, early censoring | SE in the last |
|---|---|---|---|---|
| **Chosen** | -0.04 | -0.08 | -0.06 | 0.161 |
| Implied hazards as they are, with no Cox slopes | -0.03 | -0.08 | -0.60 | 0.162 |
| Weights only, with no martingale term | -0.04 | +0.38 | -0.20 | 0.195 |
| No covariates in any hazard | -0.24 | -0.43 | -0.87 | 0.157 |

After the first two columns I was about to delete the Cox step. The third world was written to make sure, and showed
that it matters where censoring comes at quite other times than the events.

## No grid in the weights

The martingale's integral telescopes: over an interval it is a difference of 1 / G at two times, whatever G does
between them. So G lives on 1,000 cells, and only the expected outcome is held constant over each of ten intervals.
That costs ten steps a row, and the whole curve comes from one running sum. The baseline's jumps are -log(1 - d / n)
rather than d / n, or a day on which many are censored would be underweighted. With no covariates, each arm then matches
the Aalen-Johansen estimate to 0.002, even with times in whole months.

## Coverage

Three sites of 3,000, 1,500 and 500 rows, with informative censoring and competing death
(`tests/worlds/follow_up.py`), 300 draws:

| Estimand | Bias, in SEs | Coverage |
|---|---|---|
| Risk at day 90 | +0.01 | 94.7% |
| Risk at day 27 | +0.02 | 93.3% |
| Days free of both events | -0.03 | 95.3% |
| Days lost to readmission | +0.02 | 94.0% |
| Risk, dropping the censored (20 draws) | +2.17 | 40% |

On the synthetic networks `censored` and `landmark`, which were written without sight of the estimator, the risk
difference covered in 95.0% of 200 draws each (15,000 rows, 12 sites), at 1.2 times the width of an oracle who sees no
censoring.

Eight draws of 200,000 rows then spread 1.6 times as widely as their standard errors. That looked like a fault, but
the oracle on those same eight seeds spread 1.7 times as widely.

## Two restricted means

With death competing, "time without a readmission" counts the dead as doing well. So `restricted_mean` is time alive
and not readmitted, and the area under the risk curve is given separately, as `time_lost`.
