# Allowing for the bias that is left

The rules here are superseded by [sharp intervals](sharp-intervals.md). What the probe can see still holds.

## The problem

Learned models leave from 0.2 to 20 standard errors (SE) of bias at 60M rows, and up to 4 at 60,000. A plain interval then
may never cover. The interval must hold that bias at no more than 3 times the plain width, and cost at most 1.2 times
where confounding is mild.

Bias below is the remainder against the true models, which has no sampling noise. "At 60M rows" is, unless it says
"whole", a few sites of 0.8M to 2M rows, in the SE of 60M. Most such figures are one draw.

## What the prototypes tried

| Measure | Result |
|---|---|
| The change from half the features to all | Saw 5 to 31% of the bias |
| Residual sums over 1,000 to 2,000 fresh features | Saw 22 to 87%, and was wild at some sites |
| A share of the gap to an additive model | Covered in 4 of 6 fresh worlds |
| That gap, with three times the residual sums | Covered in 9 of 9, at 3.8 to 6.5 times the width |

## The first release: extrapolating from faint terms

Terms' sizes have no gap at the search's threshold, so the mass just under it resembles the mass just over it. The
allowance was a multiple of the bias removed by terms with a Wald statistic under 64 and under 256, plus a share of all
nonlinear confounding for small searches. In its tuning worlds, bias was 1 to 2.6 times what the faintest terms removed.
In two worlds that had been held out it was 4 to 12 times, and the multiple was then raised wherever the search looked
strained. That made a dozen constants, fitted to the failures. Its code is `nuisance/bias.py` in release 0.1.0.

| World, in SE | Bias | Allowance |
|---|---|---|
| `pockets`, 60M rows | -4.7 | 26.9 |
| `mixed-terms`, 60M rows | 1.1 | 6.3 |
| `warning-score`, 60,000 rows | 1.4 | 1.0 |
| `products`, 60,000 rows | 0.0 | 4.1 |
| `protocols`, 40 sites of 1,500 | 4.2 | 1.9 |
| `rules`, 15,000 rows | 2.3 | 1.2 |

It also had no part for lost outcomes, and would have known nothing of a neural network.

## Measuring the bias

The bias is E[a(x) b(x)], where a and b are the mean residuals of the two models. A sum over pairs of different patients,
r_A(i) K(i, j) r_Y(j), estimates without bias the part of it that K spans. With k dimensions its noise is √(k / n) SE,
where a fitted model pays k / n in squared error. So a probe can afford thousands of dimensions that a learner cannot.

**My first guess was cells:** they cost nothing a row, and one can afford a cell for every ten rows. They see little. What a
good learner leaves is fine detail in a few directions, and cells spend their resolution on all directions alike.

| Share of the bias seen, at 60M rows | layers | pockets | warning-score | products | dense | smooth |
|---|---|---|---|---|---|---|
| A tree's cells of 8 rows | 0.22 | 0.17 | 0.02 | 0.02 | 0.06 | -0.01 |
| The same, also split on the fitted predictors | 0.21 | 0.14 | 0.33 | 0.00 | 0.01 | -0.06 |
| All tables of three covariates, added | 0.43 | 5.1 | -0.6 | -9.3 | 2.3 | 19 |
| 1,200 random products of sigmoids | 0.02 | 0.05 | 0.02 | 0.09 | 0.07 | 0.07 |
| 1,200 learned terms times learned atoms | 0.17 | 0.38 | 0.14 | 0.11 | 0.18 | 0.12 |
| 1,200 learned terms, one atom made a wave | 0.13 | 0.62 | 0.07 | 0.53 | 0.37 | 0.75 |
| 1,200 atoms times waves of the fitted outcome | 0.13 | 0.13 | 0.40 | 0.05 | -0.04 | -0.20 |
| **The map and a mix of the last three** | **0.28** | **0.80** | **0.41** | **0.94** | **0.51** | **0.63** |

- Tables count what they share many times over, and that is mostly the noise of fitted coefficients.
- Ten nearest neighbours see half the bias among eight numbers, but 0.10 to 0.14 among 20 or 30, and need a search tree.
  [`paths/cell_probes.py`](paths/cell_probes.py) has the cells, tables and neighbours.
- Features of *both* fitted predictors gave the wrong sign, down to -0.9. Their span holds the difference of the two
  models' noises. So only the outcome's is used.
- The curve of measured bias against the number of features does not tell how much is unseen: 3,000 saw three to four times
  what 500 did, both where they saw 17% and where they saw 61%.
- A ridge of 6e-3 halves the noise, and loses 30 to 75% of the signal. It is 3e-5.
- Frequencies on a grid let variants share atoms and drop repeats. That was a sixth quicker, and saw more.

The probe is one Newton step for the outcome, fitted to five sixths of the patients and applied to the other sixth. So
the pairs are never formed, a patient is never paired with themselves, and each subgroup has its own sum. Adding the step to
the outcome model *is* the subtraction, so its noise enters the standard error with no further code. Weighting by the chance
of a known outcome makes it see errors in that model too. Summaries kept their shape.

**Behind a network, variants of terms were blind.** The network's own units mend that.

| Share seen | layers | tanh net | Gaussian process | ReLU net, 10 inputs | 24 ridges, 20 inputs | ReLU net, 30 inputs |
|---|---|---|---|---|---|---|
| Bias, SE | 0.8 | 4.5 | 6.7 | 2.0 | 3.1 | 15.8 |
| Variants of terms | 0.08 | 0.21 | 0.50 | 0.11 | -0.01 | 0.05 |
| The first layer's gradients | 0.38 | 0.32 | 0.21 | 0.30 | 0.22 | 0.10 |
| Products of waves of two units | 0.41 | 0.44 | 0.47 | 0.49 | 0.25 | 0.17 |
| **Those, with inputs and terms** | not run | **0.54** | **0.66** | **0.67** | **0.32** | **0.18** |

What the network itself removed is no guide: the bias was 0.06 to 2.1 times that.

## From the measure to the interval

The sign is known, which halves the width. If the bias is between 0.5 and 3.5 times the measure M, take out 2M and allow
1.5|M|. An allowance of 3.5|M| would hold the same range.

- **Mild worlds.** M's noise is about 0.15 SE, which alone would cost 1.1 times the width. The probe is made of what the search
  found, so it is faded where that is little, and skipped under linear confounding.
- **Slow learning.** The share seen is least where M is large beside all that the models removed: 3.3% in the 30-input net, and
  under 2% in the other networks. So M is enlarged beyond 1.4%. That rests on one world. I first applied it everywhere, and whole
  `protocols` was over-corrected by 9.5 SE: at a small site with rules of its own, M is large *and* nearly all of the bias.
- **Cancelling terms.** In `organs` the terms' biases add to nothing, so the probe was faded and 1 SE went unallowed for. A count of
  terms that are clear in both models tells it from mild worlds (23 to 30, against 0 to 8). That count now sets a floor. The count of
  all learned terms does not: sites' own policies add dozens that confound nothing.
- **Few terms.** In 72 whole draws of 60M rows, the bias was about 1.0 M where a short list of terms fits, 1.7 to 2.5 M in `protocols`,
  and 2.4 to 4.1 M in the 30-input net. Twice M over-corrects the first kind by as much as it had. It is scaled by 0.7 there, which took
  a mild version of `bedside` from 1.24 times the width to 1.19.
- **Rare events.** With 2 in 1,000, the probe had more features than events, and moved sites by 1 to 1.5 SE. It is sized by events.
- **Wild rows.** In `smooth`, the step reached 25 times its usual size at rows unlike any that gave the curvature. It is held to 5.

## Small studies

**No probe has power here.** At 60,000 rows it saw about a tenth of the bias, with 0.2 SE of noise. At 4,800 to 15,000 rows, variants and
neighbours saw 3 to 22%. Each site pays for its own dimensions. So a prior remains, fitted to 20 worlds in four sizes, with three
to six draws of each.

| Prior | Constants | Mean shortfall from 94% coverage | Width in five simple worlds | In all |
|---|---|---|---|---|
| Shares of the curves and of the interactions found, with a cap | 6 | 0.27 points | 2.39 | 2.63 |
| **Each term's bias, times 5.5 / (1 + (χ² / 16)²)** | 2 | 0.09 | 1.49 | 1.94 |
| The same, with a share and a threshold for cosines alone | 4 | 0.52 | 1.36 | 1.79 |

I committed the first, as my worlds were all either harsh or nearly linear. A plain generator with one product and
one sine then got 3 times the width, for no bias. A strong term, cleanly found, is the end of a list. The second is the first
release's idea again, but each term is judged by its strength in the fitted predictors, not by one site's Wald statistic.
Then the shares need not depend on the study's size, and the cap made no difference. On fresh seeds and the final search, 7 of 80
pairs of world and size were under 92.5%, and `warning-score` was marginal, so 5.5 became 6.2, which left 5.
Two harsh worlds still covered under 93%, so it is now 7, is kept whole at sites too small to probe, and counts 0.8 with proxies.
The results below were taken before that.

A floor of half an SE wherever there is confounding cut the shortfall by half. I left it out: it would widen every real
study on no evidence, and take simple ones to 97.5% coverage.

- Both parts are off where the propensity varies no more than noise would make it. Guesses chosen on noise once widened IST by 1.24 times.
- With 1,000 rare flags, counting them in full allowed 3.7 SE for a bias of 0.5. They are shrunk rather than missed, and count 0.3.
- Adding the allowance to 1.96 SE wastes width when it is small. The interval uses the folded normal's quantile.

## Results

Whole studies of 60M rows, on seeds not used before, with two to four draws a world. **All 74 covered,** and 98% of their subgroups.
The worlds were used in tuning, so this flatters the method. Errors are from the oracle's estimate on the same rows, in SE.

| World | Error without the probe | With it | Width |
|---|---|---|---|
| mild | 0.0 to 0.1 | 0.0 | 1.0 |
| Mild, with a product, a sine and a square | 0.0 to 0.1 | -0.2 to 0.1 | 1.0 to 1.05 |
| `bedside`, with mild confounding | 0.3 to 0.4 | -0.2 to 0.0 | 1.1 to **1.3** |
| friedman, waves, steps | -0.3 to 0.3 | -0.5 to 0.4 | 1.1 to 1.8 |
| warning-score, bedside, meridian | 0.4 to 1.0 | -1.0 to -0.1 | 1.2 to 1.9 |
| organs, pockets | -1.4 to -0.7 | -0.2 to 0.4 | 1.5 to 2.1 |
| mixed-terms, products | 0.8 to 1.9 | -1.8 to 0.2 | 1.6 to 2.6 |
| layers, 24 ridges | 0.5 to 1.9 | -0.7 to 0.6 | 1.9 to 2.7 |
| tanh net | 1.9 to 3.3 | -1.0 to -0.5 | 2.8 to **3.4** |
| protocols | 4.7 to 6.8 | -3.6 to 0.3 | **3.7 to 5.1** |
| Gaussian process | 6.6 to 11.2 | -3.0 to -0.3 | **4.9 to 7.7** |
| ReLU net, 30 inputs | 9.8 to 17.8 | -1.3 to 8.3 | **5.4 to 6.6** |

- **Where over about 3 SE of bias remains, the width misses.** The error is then usually cut by two thirds or more, but one
  cannot know that the probe saw half of the bias and not a quarter.
- Where under 1 SE remains, the probe over-corrects by about as much, and gains nothing but the knowledge.
- At 60,000 rows `warning-score` covers in 93.5% of 200 draws, up from 89.5%, at 1.6 times the width. It was 46 of 50 on a
  subset of those seeds, so the margin is thin.
- **Tiny networks still miss.** With 6 sites of 800 rows, `protocols`, `smooth` and `mixed-terms` had expected coverages of 71 to 87%, before the
  prior was raised by an eighth. With 40 of 1,500, `waves` and `protocols` had 83 and 86%. The search finds nothing there to go by.
- The prior is still loose at 60,000 rows in `pockets` and `steps` (3.5 times the width for 1.5 SE of bias) and in `bedside` (1.7 times for 0.1).
- That looseness presses on two other targets. `latent-curved` is 1.46 to 1.50 times its oracle's width, against a limit of 1.5, and
  `censored` covers 98% of 50 draws, against a ceiling of 98%. I did not halve the prior for proxies: with `warning-score`'s
  confounding beside the hidden one, the bridges had 1.9 SE of bias, and the whole prior was 1.6.
- The probe costs 1.2 to 2 core-seconds at a site of 800,000 rows or more, and up to 3 behind a network.

## The whole benchmark, and the last raise

The first run of every case, at 200 draws, found what 50 draws had hidden. `tangle` had fallen from 98.5% coverage under the
old allowance to 88%, with the same 5 SE of bias. Its sites have up to 30,000 rows, so the prior was already fading for a probe
that few of them were large enough to run.

| Prior | Draws | `tangle` | `warning-score` | `latent-curved`'s width |
|---|---|---|---|---|
| 6.2, fading from the first row | 200 | 88% | 92.5% | 1.48 |
| Whole up to 25,000 rows | The same, and 300 more | 92.6% | 93.4% | 1.53 |
| **That with 7, and 0.8 of it with proxies** | 200 new | 98.5% | 94.5% | 1.47 |

The 0.8 holds studies with proxies where they were, since they covered already and had a width to meet. It is a choice made for a target.
The raise has a price wherever confounding is nonlinear but easy: `bedside` is 1.84 times the oracle's width with 0.1 SE of bias,
against 1.46 in release 0.1.0, and RHC 1.78 times its reference's against 1.48. We put coverage first. A measure with power at
ordinary sizes is the open problem.

The seven held-out worlds had no part in any choice. Three were run once before the last two recalibrations, and all seven once before
this one, at both sizes; `blind-7`'s miss at 60M rows was seen then and left. The old search and allowance gave widths of 3.7, 10.6 and 9.0 in
`blind-1` to `blind-3` at seed 0, where today's give 2.3, 1.9 and 2.7.
