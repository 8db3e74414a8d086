# Finishing the score of histories

It follows [small OMOP studies](small-omop-studies.md), and replaces that entry's refitting step. [A later entry](noise-in-the-score.md) takes up what it left in matching, in `trim` and where sites leave.

## The problems

1. With 1,000 patients and many faint codes, 44% of the confounding was left, where 0.6.0 left 40% (W3).
2. A site that left during the fit moved estimates by 0.17 standard errors.
3. The totals told a coordinator about 7 of a usual patient, and the budget charged 2 (K6).
4. Found on the way: **a few strong codes were overcorrected.** With ten among 3,200, in 8,000 patients, a secondary outcome's interval covered 6 times in 12. Release 0.6.0 overcorrects by 17% in the test's world, the last commit by 15%, and this one is out by 0.6%.

They turned out to be one subject. The score corrects more than its own shrinkage only because each patient's arm has some leverage on her own score.
If an outcome follows the true score, the bias is in proportion to H - S R / Q. H is the true score's variance, Q the fitted one's, S its covariance with the arm, and R with the truth.
Noise raises Q and not S, so it undercorrects. A site that is counted twice raises S. So do chance columns, which is right if many faint codes confound, and wrong if none does.

`paths/finishing-the-score/` has the scripts. Unless a table says otherwise, cells are from the sparse stage with true risks: the bias, and then the standard error, both in a trial's standard errors.
Each has 16 draws, or 4 to 8 in the largest worlds, and a difference is good to about 0.1. The design was chosen on these worlds. The first trials and `faint_prior.patch` run on the commit before this change.

| World | Its codes |
|---|---|
| faint | 600 flags, of which 8% act a little |
| harsh | 200 that all confound |
| idle | Those, and 3,000 rare ones that do nothing |
| few | Ten strong ones among 3,200 |
| mix, instruments | Both kinds. In the second the strong ones sway only treatment |
| outside | 100 of 600 confound, and each has a parent |
| hard | 30,000 concepts with ancestors, as in [the first trials](sparse-covariates.md) |

## Every site takes its own steps

A site knows its own rows exactly, and the planner knows each coefficient's noise. So the site refits the chosen flags with the shared fit as a prior of just that variance.
That gives each patient the leverage that the noise took away, and needs no guess at how large effects are. It is the code that late sites already ran.

| | faint, 1,000 | harsh, 1,500 | few, 1,500 | hard, 5,000 |
|---|---|---|---|---|
| Before | 1.10, 1.25 | 0.70, 1.21 | 0.12, 1.26 | 0.65, 1.33 |
| Own steps | 0.97, 1.29 | 0.55, 1.22 | -0.14, 1.28 | 0.61, 1.35 |
| 2.2 times the noise | 1.63, 1.15 | 1.52, 1.18 | 1.49, 1.23 | 0.83, 1.28 |
| The same, with own steps | 0.98, 1.39 | 0.56, 1.24 | -0.19, 1.37 | 0.58, 1.41 |

So noise now costs width and not bias, which is what let the charge be made true. The steps took 1.5% of a study of 30,000 patients, and are skipped where noise is under 1% of the score.
Matching reads only the shared score, since a site's own fit would let one patient move every match. **Its score is therefore worse:** 52% of faint confounding is left, for 44%. Its intervals were not measured again.

### A site that leaves

Any site that missed a round took a late site's whole steps. But the planner averages all the rounds' gradients, so one that left was still in the fit, and counted twice.
The planner now follows each site's weight in that average, and the site makes up only the rest. These are mean moves from the whole plan, in its standard errors, on six draws of the outside OMOP world with no noise.

| Sites with 37% of the patients | Before | Now |
|---|--:|--:|
| Leave after the first step | -0.15 | 0.03 |
| After the second | -0.17 | 0.01 |
| Miss only the count | -0.16 | 0.01 |
| Miss every round | -0.04 | 0.00 |

They are good to 0.02 to 0.04. With noise, and three of eight sites leaving, the move was 0.1 or less in few at 8,000 and hard at 20,000, unless they left after one step (0.5 in few).
**In harsh with eight sites of 200, it is now -1.2, where it was nil** (W83). The bias goes from 0.15 to -1.02 and the standard error from 1.27 to 1.54, where both ends were 0.7 and 1.25 before.
With next to no noise that move is 0.1, so the weights are right and the prior's noise is too large. The remaining sites' noise is then as large as the sampling error, and a damped descent lets less of it through than the planner counts.
`last_step.patch` leaves out the last round's noise, which never reaches the coefficients. That takes the move to -0.8, and the bias with no absence from 0.13 to 0.27. It was found after this release's requests were fixed.
A cap on the prior mends it too (-0.2), but undoes the gain where a small hospital has raised its noise: at four times the noise, harsh at 4,000 has a bias of 0.4 with own steps, 2.5 with the cap and 4.0 with neither.
The cure is probably to carry a known draw of noise through the descent, and so measure what comes out.

Two wrong turns. The gradient's variance includes the sampling error of the missing rows, and using that as noise gave -1.3. And a change of the gradient was given the sampling error of its stride, which is five times its usual size, so a complete gradient was forgotten too soon.

## Three slopes for one score

The lasso takes the same amount off every coefficient, so it leaves a chance column near zero and a strong one nearly whole. One slope for their sum is too steep for the strong ones.
The dense learner now also gets the score of the clear flags alone (2.5 standard errors), and the direction of what the penalty took off. The refitting round is gone, since those slopes do its work at every size.

| | harsh, 1,500 | few, 1,600 | few, 8,000 | idle, 8,000 | mix | instruments | hard, 20,000 |
|---|---|---|---|---|---|---|---|
| Before | 0.75, 1.21 | 0.18, 1.29 | **-2.40**, 1.14 | -1.05, 1.16 | -0.68, 1.16 | 1.13, 1.30 | 0.55, 1.46 |
| Own steps and one slope | 0.50, 1.23 | -0.96, 1.32 | -3.25, 1.16 | -1.68, 1.19 | -1.58, 1.19 | 0.23, 1.34 | 0.24, 1.54 |
| A refitting round at every size | | | -1.68 to 1.19, by its damping | -0.34 to 1.45 | | | 0.47 to 1.05 |
| And the clear flags | 0.35, 1.23 | 0.05, 1.37 | 0.00, 1.23 | -1.55, 1.22 | 0.04, 1.24 | -1.75, 1.35 | 0.51, 1.54 |
| And the penalty's direction, instead | 0.47, 1.23 | -0.94, 1.32 | -0.84, 1.23 | -0.30, 1.24 | 0.10, 1.25 | 0.13, 1.37 | 0.33, 1.55 |
| **Both** | 0.49, 1.25 | 0.19, 1.39 | 0.04, 1.25 | -0.60, 1.25 | 0.43, 1.26 | -0.75, 1.39 | 0.63, 1.52 |

The first and last rows share their draws, and the others have other draws. All but the first had 1.5 times the old noise, and own steps a quarter longer than now. No form is best everywhere. The last has the least worst case, and balances a strong confounder exactly, as a reader would expect.
It costs up to a tenth in width where there are many chance columns, since they are now fitted in full. Splitting by frequency as well added nothing.

## Faint codes

The test's docstring blamed codes too rare to list, and that was wrong. Nearly all were listed, but only one column was fitted for every four rows. And noise hid the evidence that earns a lighter penalty.

| 96 draws of 1,000 patients | Left | Standard error, over the crude one | The same where no code matters |
|---|--:|--:|--:|
| Own steps and three slopes | 45% | 1.12 | 1.08 |
| And a column for every two rows, up to 600 | 35% | 1.15 | 1.09 |
| **And about three times the budget for each unit of evidence** | 30% | 1.17 | 1.10 |
| Or a larger least budget, of a tenth of the rows | 29% | 1.18 | 1.13 |
| Double selection on the pooled rows | 35% | 1.08 | 1.01 |

So the bias is now under that peer's, and the width is still 8% over it. I did not bisect the regression from 0.6.0, since the refitting step, its likeliest cause, is gone.

### Tried and dropped

| Idea | Finding |
|---|---|
| A network-wide estimate of the rare codes' variance, by Haseman and Elston's regression, for each site to fit them with | Where 3,200 codes all confound, it took the bias from 4.5 to 4.3. In hard at 20,000 it gave -0.65 for 0.28. By calculation its evidence has a z of about 2, so an honest interval would be over twice as wide |
| The same for listed flags that the lasso left at zero (`faint_prior.patch`) | It took outside at 4,000 from 1.0 to 0.5, and idle at 8,000 to -5.2 |
| Noise that grows as the fourth root of a flag's share | No gain |
| Selecting for the outcome | Not built again. It gained 0.004 before, and would send a gradient of each outcome |

What is left of W3 is thousands of codes that are each too rare to learn. Pooled double selection covered 3% there, so it is now among the method's limits.

## The charge

| What tells of the median patient of one synthetic hospital | Before | The change |
|---|--:|---|
| The count | 0.58 | A patient with over 50 concepts weighs less, so it holds for long histories too |
| The tally | 1.40 | Twice the noise on shares, which need only be rough |
| Counts and information, in each step | 0.23 | Up to three times the noise where an arm is large |
| Each gradient | 0.70 | 1.7 times the noise in four steps, and 6 times after them. Its changes carry it on |

The total is now 2.4 to 2.9 in three other worlds. To reach 2, gradients would need 2.6 times the noise, so the charge was raised instead.

| Charge | Sat out of about 244, at 30 an arm, on two seeds | At 300 an arm | Held |
|--:|--:|--:|--:|
| 2 | 19, 18 | 0 | 0 |
| **3** | 26, 19 | 0 | 0 |
| 4 | 30, 23 | 2 | 0 |

**It is not true for everyone.** The treated in hard, who have more codes, showed 4.4. In an arm with a tenth of the patients, a residual is twice the usual one, and they showed 6.1.
That arm holds nearly all of the information, so a lower weight for it is only more noise. A charge by the arms' sizes would fall on the small hospitals that already sit out most. K6 stays open for that case.

## Whole studies

These are 40 draws from seed 2000, which no trial used, or 12 in the last two rows. Cells are the risk difference's bias, width and coverage.

| World | Before | Now | Pooled double selection |
|---|---|---|---|
| harsh, 1,500 | 0.024, 0.139, 97 | 0.016, 0.140, 100 | 0.013, 0.119, 97 |
| harsh, 700 | 0.055, 0.202, 93 | 0.047, 0.212, 100 | 0.045, 0.175, 75 |
| No sway, 700 | 0.001, 0.191, 97 | 0.003, 0.194, 100 | 0.000, 0.156, 100 |
| few, 8,000 | -0.017, 0.052, 83 | 0.008, 0.055, 92 | 0.012, 0.050, 92 |
| Its secondary outcome | -0.030, 0.054, 50 | -0.006, 0.057, 100 | |

On 12 draws each of the benchmark's worlds `4`, `outside-small` and `outside`, widths grew by 4.5, 1.6 and 1.4%. **The aim of 1.15 times the pooled width is still missed in small studies.**
Those studies took 15 to 20% more processor time, in single runs on a busy machine. The dense learner has two more covariates.

**The benchmark's medians hid a regression.** The README's study of 17,800 patients became a quarter wider in 7 of 8 draws of the noise. Its score is now overfitted a little more, and that tripped the room for heavy weights, which is all or nothing.
The Census now counts the odds with their overfitting taken out, as overlap already did. Seven draws then had widths of 26 to 28 per 1,000, against 26 to 30 before any of this. The tables above are from before that change.

The correction for overfitting in small studies, by which `trim` judges, went from 0.27 to 0.45. That gave 86 patients in the tails for a true 92, 7 for 10 and 12 for 21, on eight draws each.
The outside script `omop_trim_removes_too_few` now finds 1.13, 0.90 and 1.56 times the true count on seeds 1 to 3, and so **fails on the third,** which the old constant was tuned to pass.

Censoring's models have the further noise and no own steps. Where 200 codes drive the treated arm's censoring in 4,000 patients, the bias was -0.026 before and is -0.028, each ±0.004. That is 1.4 standard errors, and the same two remedies should be tried there.
