# Common outcomes in large OMOP studies

In [a screen of 40 sites](screens.md), the 232 estimates with over 3,000 events covered 88.8%, and a pair's log hazard ratios leant one way by up to 0.02. One site of 480,000 patients covered 162 of 179.
My guess was confounding that the weights leave, for which a secondary outcome has no allowance. That was wrong, and no allowance was added.

## The screen again

The same tables were run at `7273ae7f`, in one process. The oracle weights the same patients by their true chances of treatment and of censoring.

| The 232 estimates | The screen | Now | Oracle |
|---|---|---|---|
| Risk differences that cover | 206 | 209 | 210 |
| Hazard ratios that cover | 206 | 210 | |
| A pair's mean error in the log hazard ratio: root mean square over 15 pairs | 0.013 | 0.006 | |
| Its correlation with how much more the target goes to the sick | -0.92 | 0.26 | |

**The lean came from the lack of [censoring's sparse scores](sparse-censoring.md).** Confounding would make that correlation positive. In this world the sick leave soonest on the drugs that they are steered to, which makes it negative.
Setting the two censoring scores to zero brings the lean back. They are covariates of the propensity too, and so also remove a little confounding.

| Mean error | The screen | Now | Now, without those scores |
|---|---|---|---|
| alfazide and bravozide | -0.019 | -0.001 | -0.018 |
| bravozide and deltazide | 0.022 | -0.004 | 0.027 |
| deltazide and echozide | -0.024 | 0.004 | -0.013 |

**The low coverage is mostly that draw's luck.** The oracle covers only 90.5%. The 15 pairs share six arms, so the estimates are far from independent. With their correlations, exact intervals do as badly in one draw of 40.

## New draws

Nothing was tuned. *Confounding* is the log ratio of the weighted arms' mean true risks, averaged over a study's common outcomes.

| | Seeds | Differences that cover | With over 3,000 events | Hazard ratios with over 3,000 | Confounding, in standard errors |
|---|---|---|---|---|---|
| One site of 493,000 | 1, 2, 4 | 228 of 240 | 101 of 105 | 101 of 105 | -0.19, 0.15, -0.04 |
| Eight sites with 373,000 | 3, 5, 6 | 229 of 240 | 92 of 97 | 91 of 97 | -0.06, -0.14, 0.11 |

A bias of 0.2 standard errors costs half a point of coverage, which is no ground for wider intervals. The main outcome's evidence of bias was zero in five of the six, so it would not have served anyway.

## Not measured

These studies had no negative controls, whose figures rest on the same weights. Their patients have 60 records each, where those of the site of 480,000 had 280, and that study was not run again.
Nor was any site with more rows than the 500,000 that [the sparse fit reads](sparse-doubts.md#rows-that-the-fit-never-reads).
