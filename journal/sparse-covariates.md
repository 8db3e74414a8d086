# Adjusting for covariates that nobody picked

[Censoring has since got scores of its own](sparse-censoring.md), and [overfitting, small cohorts and corrupt sites](sparse-doubts.md) are allowed for.
The benchmarks that are named here run at commit `737b3c22`.

## The problem

A study of OMOP tables was adjusted for age, sex, index year, some measurements and whatever the analyst listed. Confounding in such data is
spread over hundreds of codes. In the worlds below, adjusting for age and use of care alone leaves an error of 2.6 to 7.9 standard errors in
a usual outcome. The field's answer is a lasso on every code, with the rows pooled. Here rows cannot be pooled, every total has noise, any site may
miss any round, and no list of a site's codes may leave it.

## The design

1. **Count.** Sites add up their patients in each cell of a hash of the concepts. Cells that pass 11 by four times the noise (51 patients) are listed.
2. **Tally.** How common each flag is, and how much it varies within sites. The most varied are fitted: up to 32,768, and one for every four rows.
3. **Ten steps** of a damped proximal BFGS. A site sends the gradient, and its change over the last step, with its own intercept and lines profiled out.
4. The score and the logarithm of the number of flags become **two more covariates of the dense learner**, which refits their slopes and balances them.
5. Score adds two contrasts for each flag, for the balance before and after.

## The worlds

`benchmarks/sparse/world.py` has 30,000 concepts, three levels of ancestors and two windows. A patient has 300 to 450 flags. Some codes (the
*drivers*) act strongly on treatment, every code acts a little, and each site has habits of its own. *Strength* scales them all. There are 100
outcomes, with risks from 5% to 0.2%, and treatment does nothing. The design was tuned on these worlds, so the results are not independent of it.
The final tables use seeds that the tuning did not.

## Results

`python -m benchmarks.sparse.accuracy` runs the sparse stage and the dense learner, with the default noise, and takes risk differences from their
weights. It leaves out the Score round's own noise and its allowance for bias. *Pooled* is scikit-learn's lasso on the codes that 0.1% have, with
the penalty that best predicts a held-out fifth, and inverse weights. Errors, biases and widths are in standard errors of the true weights. Bias
is computed from true risks, and includes chance imbalance, which is 0.1 to 0.2 even with the true weights.

The 99 outcomes that share the weights, each drawn ten times a world:

| Sites, and world | Worlds (pooled) | Coverage | Error | Width | Bias | Pooled: coverage | Error | Width |
|---|---|---|---|---|---|---|---|---|
| 40, of 80,000 in all | 40 (4) | 94.9% | 1.08 | 1.07 | 0.14 | 86.6% | 1.26 | 0.97 |
| 200 of 400 | 40 (4) | 95.1% | 1.06 | 1.06 | 0.15 | 87.2% | 1.23 | 0.97 |
| 40, strength 2 | 21 (3) | 94.3% | 1.12 | 1.09 | 0.26 | 77.2% | 1.52 | 0.99 |
| 200, strength 2 | 21 (3) | 94.8% | 1.08 | 1.06 | 0.25 | 75.8% | 1.55 | 1.00 |
| 40, strength 2: three of those worlds | 3 | 94.9% | 1.12 | 1.11 | 0.25 | | | |
| The same, without noise | 3 | 95.0% | 1.10 | 1.09 | 0.23 | | | |
| The same, with each site missing a quarter of the sparse rounds | 3 | 93.5% | 1.15 | 1.10 | 0.40 | | | |
| 40, strength 1.5, 4,000 drivers | 3 (3) | 93.6% | 1.11 | 1.09 | 0.35 | 63.1% | 1.90 | 0.94 |
| 40, strength 1.5, 40 drivers, so that faint codes dominate | 3 (3) | 91.3% | 1.22 | 1.07 | 0.56 | 62.2% | 1.94 | 0.93 |
| 4 of 1,000, strength 2 | 20 (20) | 90.2% | 1.11 | 0.91 | 0.61 | 76.6% | 1.27 | 0.78 |

The main outcome is drawn once a world, so its coverage is far less certain:

| Sites, and world | Covered | Error | Width | Bias | Pooled: width | Bias |
|---|---|---|---|---|---|---|
| 40, of 80,000 in all | 38 of 40 | 1.01 | 1.06 | 0.28 | 0.98 | 1.29 |
| 200 of 400 | 38 of 40 | 1.03 | 1.05 | 0.27 | 0.98 | 1.78 |
| 40, strength 2 | 20 of 21 | 1.11 | 1.07 | 0.60 | 1.08 | 1.97 |
| 200, strength 2 | 21 of 21 | 0.95 | 1.05 | 0.54 | 1.03 | 2.94 |
| 4 of 1,000, strength 2 | 14 of 20 | 1.58 | 0.96 | 1.11 | 0.81 | 1.85 |

At strength 2, a bias of 0.6 suggests that the commonest outcome's true coverage is nearer 92% than 95%.

The last two rows of the first table miss the aim of 93%. With 4,000 patients, or when most of the confounding lies in very many faint codes, the
rows do not hold enough to find it. The pooled analysis covers less in both. In the last three rows our intervals are 1.15 to 1.17 times as wide as its.

One world of strength 2 was also written as OMOP tables for six sites, and run by `fedeffect run`. It took 39 seconds on a busy machine. The crude
risk difference was 0.031, the estimate -0.0025 (-0.0076 to 0.0022), and the hazard ratio 0.97 (0.87 to 1.07). Of 32,768 flags, 337 were
imbalanced before weighting and none after.

## What each part gains

These trials used a quick stand-in for the dense learner. Bias is the root mean square error of 100 log risk ratios, at 80,000 rows and strength 1
unless stated, in one world each. The standard error is the commonest outcome's.

**Refitting the score's slope is most of the gain.** Shrinkage leaves every imbalance on the side of its code's effect, and they add up.

| Pooled fit, without noise | Bias, as fitted | With the slope refitted | Standard error then |
|---|---|---|---|
| None | 0.164 | | 0.0305 |
| Lasso, penalty 32 | 0.075 | 0.018 | 0.0344 |
| Lasso, penalty 16 | 0.071 | 0.010 | 0.0375 |
| Elastic net | 0.093 | 0.010 | 0.0361 |
| Ridge | 0.121 | 0.022 | 0.0417 |
| Lasso on standardised columns | 0.116 | 0.013 | 0.0385 |
| Lasso, 16, and a score for each of three bands of frequency | | 0.006 | 0.0381 |

The elastic net lies on the lasso's own line between bias and width, and more scores gained little, so there is one lasso.

**The score is used on the rows that it was fitted to, on purpose.** I expected to need folds. But the aim is to balance these rows, and the fit
reads no outcome. Overfitting costs width, and when the penalty is very light it overcorrects: a standardised lasso with 9,500 codes had a mean
bias of -0.043. A site that missed every round has scores that were not fitted to it, so it should be corrected less.

**The penalty is a budget.** It is the lightest at which chance alone, noise included, would take a given number of columns past it. That number is
0.8 times the score's chi-squared, between a hundredth and a sixteenth of the rows. It needs no held-out rows and no more sums, and where no code
matters it fits next to nothing.

| Chance columns for each row, at strength 2 | Penalty | Bias | Standard error |
|---|---|---|---|
| 1/50 | 26 | 0.058 | 0.0367 |
| 1/25 | 18 | 0.046 | 0.0378 |
| 1/12 | 11 | 0.023 | 0.0407 |

With the real learner, 1/12 made intervals up to 1.20 times the true weights', and 1/20 left a bias of up to 0.49 with 4,000 drivers. Hence 1/16.
At 4,000 rows, 1/8 bought one point of coverage for 8 to 12% more width. I first tried a rule on the share of false discoveries. It failed because fitting
shrinks the variance of the other columns' gradients: the estimated share passed 1.

**Each site fits its own lines** in the dense covariates and the number of flags. At first these were only bands among the lasso's columns. In a
world where age alone decides treatment, with a slope of 1.5, the codes' score then took up a slope of 1.0 on age.

| | The score's slope on age | Correlation with the true score, where codes also matter |
|---|---|---|
| Bands alone | 1.00 | 0.70 |
| Bands with a tenth of the penalty | 0.71 | 0.79 |
| The same, in 30 steps | 0.12 | 0.85 |
| **Own lines, in 10 steps** | 0.01 | 0.90 |

**Ten steps.** At strength 2, the bias was 0.025 after 6 steps, 0.014 after 10 and 0.012 after 25. Damping of 2 to 4 made little difference.

**The change of the gradient is sent as well,** which doubles a step's size. A difference of two rounds' gradients would hold both rounds' noise and
any change of sites. With the change known, each round's gradient is also carried forward and averaged with the next. I did not measure the
stage without it.

## Noise, and what it costs

A patient is in hundreds of sums at once, so a noise of three patients on each would not hide her. Each column's noise is instead the same multiple
of its sampling error, chosen so that all of a usual patient's flags move a vector by about one standard deviation. A patient with many rare flags gets a
lower weight in the fit, so that nobody moves it by more than 2.5. The noise's variance is then columns / rows of the sampling variance, which is why columns are limited
to a quarter of the rows, and why all sites form one batch.

At 80,000 rows it costs about 2% in error and in width (the first table). At 5,000 rows it raised the bias from 0.107 to 0.118.

The limits of this protection:
- It is for each vector. Twenty-odd vectors together tell more, as the dense learner's rounds do. It is not a proof of differential privacy.
- The count has a flat noise of 10 and no weights. A patient with 400 concepts moves it by two standard deviations, and one with 2,500 by five.
- One batch means that no site can be outvoted. A corrupt site can spoil the score, and only the dense learner's refit and the check of balance stand in its way.

## A prognostic score did not earn its place

It must be cross-fitted, or it absorbs the outcome's noise, so it needs two more models and triples the stage's messages. With a pooled fit and the
stand-in, it raised the bias for all 18 outcomes tried, by 0.002 to 0.009, and alone it explained 0.1 to 2.5% of their variance. My guess is that
it takes over some of the slope by which the propensity score corrects its own shrinkage. With the real learner (`paths/sparse_prognostic_score.py`), the main outcome's bias
fell from 0.18 and 0.27 to 0.01 and 0.12 at strength 1, and rose from 0.54 and 0.12 to 1.13 and 0.77 at strength 2. Widths changed by under 1%.
So censoring is modelled on the propensity score and the number of flags. Censoring that follows codes unrelated to treatment is not allowed for.

## Balance

Sums for each arm, before and after, would be four vectors in every stored summary. Two contrasts are enough, since the tally gave each flag's share.
They cover the most common flags: up to 32,768, and one for every two rows. A patient's term is cut where it would move a contrast by 2.5 times its noise,
which is at about five times the usual weight, so the check is a little blurred where weights are extreme.

## Cost

`python -m benchmarks.sparse.site_cost`: a site of 400,000 rows with 306 flags each, of which 250,000 are fitted. The history was in memory.

| | Core-seconds | Peak MiB | KiB sent |
|---|---|---|---|
| Count | 0.9 | 67 | 2,048 |
| Tally | 4.5 | 110 | 1,014 |
| First step, which writes 149 MiB to disk | 6.4 | 106 | 512 |
| Each later step | 1.7 | 82 | 512 |
| Scores of every row | 5.7 | 96 | |

The coordinator takes up to 0.25 seconds a step. The model adds 509 KiB to each later request, and balance up to 512 KiB to a Score summary.
The three passes that turn the stored history into flags take half of the time. No part was slow enough to be worth native code.
