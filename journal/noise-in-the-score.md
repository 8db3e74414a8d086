# Noise in the score of histories

It follows [finishing the score](finishing-the-score.md), and takes up three faults that that change left. No round of the sparse stage asks for anything new, so its charge stands.

1. Matching and strata read the shared score, which left 51% of faint confounding (W84).
2. A small study moved by up to a standard error if sites left during the fit (W83).
3. `trim` rested on two tuned constants, and the outside script failed on its third seed.

The worlds are that entry's, and `paths/noise-in-the-score/` has the scripts. Seeds from 5000 had no part in any choice.

## Matching

### The noise cannot be cut enough

These are the shared score's biases, in a trial's standard errors, on 24 or 36 draws. A difference is good to about 0.1. Most of these changes would tell more than is charged, and only show where the blur comes from.

| | faint, 1,000 | harsh, 1,600 |
|---|--:|--:|
| As it is | 1.30 | 1.15 |
| Next to no noise anywhere | 0.59 | 0.07 |
| None on the gradients | 0.70 | 0.33 |
| None on their changes | 1.35 | 0.89 |
| Half the stride, and so half the noise on changes | 1.45 | 1.02 |
| A damping of 2, for 3 | 1.43 | 1.09 |
| A sixth step | 1.33 | 1.11 |
| Twelve steps, carried on by changes alone | 1.94 | 1.53 |

My first guess was a wasteful descent. It is the gradients' own noise, which the charge fixes.

### So its effect is undone

In an exact fit, the arms' mean scores differ by about the score's variance. Noise adds to the variance and not to the difference, so balancing the score corrects too little.
The shortfall is the score's covariance with the noise. Stein's lemma gives that from figures that the model already publishes: the sum of each coefficient's noise variance over its sampling variance, over the information.

Matching now sets the arms that much further apart, on the score and on each of its two parts. It is a correction for measurement error. Each code's imbalance is then the noise's, with a mean of zero, and no longer a share of the imbalance that it had.
A patient's score depends on the published model and her own row alone, so [the bound on what one patient changes](matching.md#what-one-patient-changes) holds as before. A site's own steps would have broken it.

| 192 draws of faint, 1,000 | Left | Standard error, over the crude one |
|---|--:|--:|
| The shared score | 51% | 1.11 |
| **With the arms set apart** | 26% | 1.25 |
| A site's own steps, as weighting has | 30% | 1.18 |

- **A part can be almost empty,** as when no flag is clear. Moving it by its expected response then copied the arm into it, and the bias rose to 4 to 7. So a line's move is capped at the noise's share of that line.
- **The move is 0.7 of the published noise,** which is about what gets through the descent. Going from 0.6 to the whole took the pairs' bias in `scattered`, below, from 0.027 to 0.009, but their error from 0.059 to 0.065 and their width from 0.218 to 0.246.
- **It costs width, and does not always earn it.** In hard, with 2,000 patients, most confounding is by codes too rare to list. There the whole move took the bias from 0.77 to 0.73, and a stand-in's standard error from 1.38 to 1.82. Whole studies were not run in that world.

### Whole studies

`matched.py`, from seed 5000. `scattered` is like faint: a few dozen of 600 codes act a little. The pooled analysis matches or stratifies all the rows on a cross-validated lasso, with the true weights for censoring.
Cells are the risk difference's bias, root mean squared error, width and coverage, averaged over two outcomes. "Before" is this code with the arms not set apart.

| World, draws | Design | Before | Now | Pooled |
|---|---|---|---|---|
| scattered, 1,000, 100 | 1:1 | 0.048, 0.067, 0.182, 91 | 0.013, 0.056, 0.211, 94 | 0.033, 0.056, 0.170, 87 |
| | Five strata | 0.062, 0.075, 0.173, 90 | 0.035, 0.061, 0.183, 91 | 0.040, 0.058, 0.155, 83 |
| | Weights | | 0.032, 0.060, 0.191, 87 | |
| harsh, 1,500, 100 | 1:1 | 0.026, 0.045, 0.146, 95 | 0.009, 0.038, 0.154, 97 | 0.036, 0.055, 0.145, 81 |
| | Five strata | 0.039, 0.051, 0.137, 97 | 0.022, 0.040, 0.144, 97 | 0.047, 0.059, 0.132, 69 |
| | Weights | | 0.007, 0.035, 0.141, 96 | |
| few, 1,500, 30 | 1:1 | 0.028, 0.046, 0.149, 90 | 0.005, 0.035, 0.150, 94 | -0.015, 0.036, 0.144, 100 |
| | Five strata | 0.035, 0.045, 0.147, 99 | 0.013, 0.035, 0.151, 95 | -0.004, 0.027, 0.130, 100 |
| | Weights | | 0.007, 0.030, 0.138, 100 | |

The error fell in every row. Coverage was fair before too, since the interval already moved by the imbalance on the site's own score: it was the estimate that was off.
**The aim of 1.15 times the pooled width is missed in scattered,** at 1.24 and 1.18, and by strata in few, at 1.16. Weighting covers only 87% in scattered, as it did before this change (about 86% on 96 other draws).

## Sites that leave

The planner gave each site, as its prior's width, the noise in the averaged gradient. But the coefficients follow that gradient only in part, and the last round not at all.
With three of eight sites gone, the planner counted 180 units of chi-squared as noise. Measured against the exact gradient, 98 had reached the score.

`Blend` now follows each round's weight into the coefficients, by how much of the way each step went. It gives each site's weight in the fit, and the further noise that absence brought.

| The prior's noise, in harsh | Bias with every site | If three leave after the second step |
|---|--:|--:|
| The averaged gradient's, as before | 0.16 | -1.13 |
| What reaches the coefficients, by one rate for each step | 0.41 | -0.18 |
| The same, traced through the BFGS model (`every_step.patch`) | 0.08 | -0.47 |
| As before with every site, and the one rate for what absence adds | 0.16 | -0.54 |
| **The same, with half of what absence adds** | 0.16 | -0.22 |

The true amount is worse when every site answers. The old surplus had been making up, by accident, for flags that noise keeps off the list or at zero. So that case is left exactly as it was.
The half is a tuned constant. A site's steps move the whole score and not its parts, so the dense learner can set them against each other and magnify the steps.

Moving the parts too (`own_parts.patch`) did as well with no constant, and gave narrower intervals. But one patient can then tip a flag over the threshold of "clear", and move the scores of all who have it, which the noise is not sized for.
A smooth form of it overcorrected a few strong codes, by 0.4 with every site and 1.2 without.

These are 36 draws from seed 5000. Each cell has the move before and now, in the study's standard errors, and is good to 0.05 to 0.1.

| Three of eight sites leave after step | One | Two | Three | Width after step two |
|---|---|---|---|---|
| harsh, 1,600 | -0.55, 0.18 | -1.10, -0.34 | -0.99, -0.35 | 1.20, 1.08 |
| few | -0.19, 0.34 | -0.35, -0.01 | -0.24, 0.00 | 1.31, 1.16 |
| instruments | -0.44, 0.01 | -0.80, -0.24 | -0.96, -0.37 | 1.26, 1.13 |
| mix | -0.40, 0.21 | -0.83, -0.25 | -0.75, -0.25 | 1.29, 1.14 |
| faint, 1,000 | 0.36, 0.41 | 0.18, 0.28 | 0.46, 0.49 | 1.03, 1.05 |
| outside, 4,000 | 0.14, 0.23 | -0.01, 0.06 | -0.03, 0.01 | 1.02, 1.01 |

**So W83 is smaller, and stays open.** The last two worlds are up to 0.1 worse, and few is 0.15 further off if the sites leave at once. Where the move is positive, the poorer fit has left confounding.

## Trimming

The old rule took a constant times the optimism off the score's slope. It left out the noise, the score's two parts, and the slope that the dense learner had fitted. And the optimism has a noisy denominator, so the rule could reverse a faint score.

With k coefficients, D of noise and a chi-squared of Q, chance's share of the variance is c = (k + D) / (Q + D). The score and its parts are now multiplied by exp(-c / 2) before overlap is judged, at every size.
That is the root of 1 - c to first order, and never negative. Lines with slopes of 0.4 to 0.5, and exponents of 0.55 and 0.6, were tried on 22 worlds, and none was best in most. Both constants are gone.

| Patients beyond 0.1 and 0.9, in whole studies | Draws | Before | Now | True |
|---|--:|--:|--:|--:|
| Strong sway, 1,000 at two sites | 72 | 97 ± 42 | 72 ± 39 | 91 |
| harsh, 1,500 | 72 | 28 ± 32 | 18 ± 22 | 21 |
| scattered, 1,000 | 72 | 90 ± 63 | 80 ± 57 | 5 |
| Strong sway, 1,000 at eight sites, over the true count | 6 | 1.94 | 1.40 | 1 |

The outside script finds 0.88, 0.78, 1.06, 0.86, 0.96 and 1.23 times the true count on seeds 1 to 6. The rule was chosen before it was run, though in a world like its own, among others.
**The first row is now a fifth too low, and the last two are still too high (P55).** On 18 other draws the last was 1.6. Small sites' own slopes probably overfit too.
In scattered, much of the excess is the cap of 1 on a patient's correction, which is there for a code that truly decides treatment. A cap of 4 gave 32, but 58 in the first row.

The same propensity decides the room for heavy weights. On six draws each of `outside-small` and `outside`, mean widths changed by under 1%.
Judging overlap now takes one more prediction of the treatment. Those studies took 12% and 22% more processor time, in single runs on a busy machine.
