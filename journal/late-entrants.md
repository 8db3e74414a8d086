# Censoring that the year of entry decides

## The problem

The outside case `survival_year_as_covariate` failed: a control risk of 0.421 (0.418 to 0.424), for a true 0.429. Patients enter over five years, all are followed to one date, and the study adjusts for the year and asks for three years' risk.
It had passed before by luck. In 16 draws of its 200,000 rows, that risk's interval covered 56%. Its standard error, 0.0019, was less than the spread of a pooled Poisson model that knows all but each year's level, 0.0026. In six draws 0.6.0 had like errors.

## The causes

1. **A step that was held back threw another coefficient.** The shared model of censoring has next to no information on the year's line, since sites have slopes of their own. Holding two hinges to a step of 2.5 moved that line from 5 to -29.
   Patients who were never censored then had a log hazard of 8. The step is now held back again while any coefficient moves by over twice the limit.
2. **A site's Cox model of censoring stuck at its limit.** Ratios were limited to e^6 against the mean patient. Each year of entry is censored in another part of follow-up, so the fit took every year to that limit, and all got the same curve. No time then seemed to go unseen, so the score had no variance for it.
   Each piece's ratios are now against those who are struck in it, and may go far below them. Hazards of censoring under 0.02 count as 0.02, since logs of -11 had swayed the squares.
3. **The time of censoring within an interval** was taken from the mean patient's baseline. Once the model was right, that was nobody's. It is now the crude hazard's.
4. **The weight that carries seen events through unseen time** was linear in the log hazard of censoring. The last year needed 2.1 and got 0.5. The hazard itself is now a further trait.

## What each change gained

These are the control risk's bias, spread and standard error, in thousandths, and its coverage.

| | Rows | Draws | Bias | Spread | Standard error | Covers |
|---|--:|--:|--:|--:|--:|--:|
| Before | 200,000 | 16 | -1.2 | 3.4 | 1.9 | 56% |
| 1 | 200,000 | 32 | 0.2 | 2.9 | 1.9 | 81% |
| 1 | 80,000 | 40 | 0.1 | 4.2 | 3.0 | 88% |
| 1, and 2 by a wider limit | 80,000 | 40 | -4.5 | 4.8 | 3.9 | 75% |
| With 4 too | 80,000 | 40 | -4.3 | 5.5 | 5.0 | 82% |
| All | 200,000 | 24 | 0.3 | 4.1 | 3.1 | 88% |
| All, on new draws | 200,000 | 100 | 0.3 | 3.1 | 3.1 | 94% |

On those new draws the treated risk covered 96%, the effect 98% and the hazard ratio 93%. With the first change alone, on 32 draws, they had covered 91%, 88% and 81%.
In five worlds of `benchmarks.accuracy.short_follow_up`, with 30 draws each, the effect's mean width stayed within 3%. It covered 143 of 150 before, and 146 after.

## Wrong guesses

- That the plan's course of the hazard was off. It was within 0.01 of the truth.
- That a right model of censoring would be enough. By itself it brought a standard error of bias, through the third cause.
- That a wider limit would do, at e^24 against the mean patient. Five years that are censored strictly in turn reached that too, and more years would reach any limit.

## What is left

A site with over 32,768 rows in an arm averages its pages' models. Where years are censored strictly in turn, that mean put one year's chance of being followed at 0.42 for 0.5, where one page gives 0.50.
Within an interval, everyone's censoring is still taken to fall at the same time.
