# Bias that a study is too small to find

## The problem

The allowance rests on the faint terms that a search found. A small search finds none, so its allowance was nearly nothing just where the
bias was largest. Ten sites of 100 rows covered a pure interaction in 60 to 74% of draws. At 4,800 rows the 26 worlds averaged 81%, and
`blind-2`, with 3 standard errors (SE) of bias, had 26%.

Each draw was run once and kept its residuals, and rules were compared offline, as for [sharp intervals](sharp-intervals.md). Coverage is
computed from the error against the oracle on the same rows, over 24 draws a world; with 100 rows a site it is counted, over 63.

## What can see it

Earlier entries say that no probe has power here. Those probes were whitened, so each of hundreds of features added the same noise.

| Statistic, at 4,800 rows | Its z for each SE of bias, in the median harsh draw |
|---|--:|
| Ten nearest neighbours, with columns weighted by importance | About 0.4, once the linear terms are taken out |
| The same, in the plane of the two fitted predictors | The wrong sign |
| A Gaussian kernel through 512 features, with a phase that varies by 1.1, 1.5, 2.1 or 3 | 0.60, 0.55, 0.37, 0.15 |
| At 1.5, with 256 or 1,024 features | 0.48, 0.60 |
| At 1.5, with importance to the power 0.8, not 0.5 | 0.57 |
| Each model's residuals against themselves: treatment, outcome | 0.32, 0.37 |

On other draws, 1,024 features saw a tenth more and 2,048 three tenths, for four and sixteen times the work. The kernel
was built with 512, since it costs a pass over at most 8,192 rows and sends one number. Given that number, the two models' own
statistics earned a weight of zero. Its noise for privacy is 0.03 of a site's budget, and halves its power at a site of 100 rows.
Pooling the features' sums across sites would more than double its power, but by arithmetic their noise would be three times their sampling error.

Taking out what it implies gained nothing, since the multiple is too unsure, so it only widens. A soft threshold charged sound studies
up to 15% of width at a z of 1.5. With a hard one, seven in eight of them pay nothing.

| Offline, with all else as in the product | 4,800 rows: mean | 15,000: mean | Clusters, and with separation, at 100 rows a site | RHC's width |
|---|--:|--:|--:|--:|
| Before | 80.8% | 94.1% | 74%, 60% | 1.35 |
| The new rule for terms, with no test | 79.4% | 94.8% | No gain | 1.29 |
| With the test | 83.4% | 95.4% | 94%, 93% | 1.35 |

**The test fires on RHC.** Over 12 seeds its z averaged -1.0 and its width 1.29. After other changes to the fit, the same seeds gave -1.5 and 1.40, and
1.5 with a kernel a little slower or quicker. So RHC misses its target of 1.3, on evidence of the same size as in the harsh worlds. We put coverage first.

## What cannot

Six worlds at 4,800 rows have 1.5 to 4 SE of bias and a z of 0.3 to 1.4. Only a floor covers them. We tried a floor in proportion
to each thing that a study can see, scaled to the same median width of 2.1, from 1.6.

| A floor in proportion to | Mean coverage | Worst world | RHC's width | `mild`'s |
|---|--:|--:|--:|--:|
| None | 83.9% | 28% | 1.31 | 1.19 |
| The standard error alone | 93.6% | 59% | 1.75 | 1.65 |
| The linear confounding | 90.4% | 36% | 1.58 | 1.61 |
| Its terms' sizes | 90.8% | 38% | 2.73 | 1.55 |
| The product of the two predictors' spreads | 91.1% | 40% | 3.29 | 1.43 |
| The spread of the log odds of treatment | 92.1% | 50% | 2.20 | 1.48 |
| The faint cosines' sizes | 92.8% | 45% | 2.09 | 1.22 |
| The two models' own misfits | 93.0% | 57% | 3.51 | 1.43 |
| The root of the kernel's dimension | 92.7% | 66% | 1.69 | 1.42 |
| The size of z, with no threshold | 91.6% | 51% | 1.65 | 1.54 |

**None beats the blanket floor,** and RHC shows more of nearly every sign than the worlds that are missed. The blanket floor would cost every
small observational study half of its information or more, and still leave the worst world at 59%. So there is no floor, and this is a miss.
The result says so instead: always in its `model_bias` check, and in a warning where 3 SE would undo the finding.

Rules that bar some patients from an arm are a miss too, at 100 rows a site: about two thirds cover. There the unseen outcome, and not a
misfit, is the error. The cure for both is a search that pools evidence across small sites, which the release limits do not now allow.
