# Probes of waves (W16, W46)

## The problem

A profile's interval allows for a pattern that no feature follows, if 24 *probes* show one. Each probe was a random sign on each cell of a grid, with 150 rows to a cell.
With three or four numbers that leaves about four cells across, which keep a fifth of a ripple's variance. So the probes stayed silent, and profiles covered a quarter of the truth.
[More probes](profiles-beside-pooled-rows.md) had not helped, since the loss is in the cells.

## The change

With three or four numbers, a probe is now a sum, with random signs, of as many products of cosines as there were cells. Those keep about half of such a ripple, so the allowance is twice what they show.
Single numbers and slow pairs are left out, since the features fit them. A patient's probes have the same length as before, so the sums' size and noise are unchanged.

[`paths/ripples.py`](paths/ripples.py) gives the coverage and mean width of 200 profiles. A residual's deviation is 1. The constants were chosen on seeds from 100, and these are from 1000.
"Noticed" counts the draws in which the probes widened the intervals, before and after.

| The effect | Numbers, rows | Draws | Cells | Waves | Noticed |
|---|---|--:|---|---|---|
| A product of sin 2x | 3, 12,000 | 20 | 38%, 0.45 | 98%, 2.21 | 6, 20 |
| Of sin 3x (W16) | 3, 12,000 | 20 | 24%, 0.18 | 80%, 1.28 | 0, 16 |
| Of cos 3x | 3, 12,000 | 20 | 58%, 0.57 | **42%**, 0.33 | 9, 2 |
| Of sin 4x | 3, 12,000 | 20 | 41%, 0.18 | 42%, 0.18 | 0, 0 |
| The sine of twice the sum | 3, 12,000 | 20 | 46%, 0.57 | 100%, 2.02 | 9, 20 |
| A chequerboard | 3, 12,000 | 20 | 0%, 0.18 | 80%, 1.28 | 0, 16 |
| A product of sin 3x | 3, 60,000 | 20 | 64%, 0.82 | 97%, 1.86 | 16, 20 |
| Of sin 5x | 3, 60,000 | 20 | 37%, 0.33 | 74%, 1.04 | 7, 16 |
| Of sin 2x | 4, 60,000 | 20 | 36%, 0.29 | 96%, 1.65 | 5, 20 |
| Of sin 3x (W46) | 4, 60,000 | 20 | 29%, 0.17 | 54%, 0.55 | 2, 9 |
| Of cos 3x | 4, 60,000 | 20 | 38%, 0.12 | 45%, 0.23 | 1, 3 |
| The sine of twice the sum | 4, 60,000 | 20 | 56%, 0.68 | 100%, 1.90 | 14, 20 |
| Flat | 3, 3,200 | 100 | 99%, 0.315 | 99%, 0.321 | 0, 0 |
| Flat | 4, 6,000 | 100 | 98%, 0.257 | 98%, 0.252 | 0, 0 |
| Flat | 3, 12,000 | 100 | 100%, 0.172 | 100%, 0.184 | 0, 1 |
| A quadratic | 3, 12,000 | 100 | 99%, 0.201 | 100%, 0.202 | 0, 0 |
| A quadratic | 4, 60,000 | 20 | 99%, 0.094 | 99%, 0.094 | 0, 0 |
| A step | 4, 60,000 | 20 | 99%, 0.41 | 99%, 0.37 | 0, 0 |
| A corner in two of them | 4, 60,000 | 20 | 96%, 0.66 | 96%, 0.67 | 0, 0 |
| The tanh of the sum | 4, 60,000 | 20 | 76%, 0.21 | 75%, 0.18 | 1, 0 |
| The same | 4, 400,000 | 6 | 73%, 0.14 | 75%, 0.14 | 0, 0 |

Over the twelve jagged effects, coverage rose from 39% to 76%. One of them got worse. A false alarm is meant to come in one study of 200, and makes its intervals about six times as wide.
There was none in 60 draws each of correlated numbers, numbers with five values, and numbers that are 30% blank. The table of probes takes 3 ms to build, or 21 ms at its largest.

Each step by itself, for the product of sin 3x in three numbers, on 10 to 12 tuning seeds: cells covered 24%, plain cosines in the rank 68%, and the rest of the design 75%.

## What lost

**[Waves for two numbers as well](paths/waves-for-two-numbers.patch)** would have left one kind of probe. Missed ripples rose from 80 and 90% to 97 and 100%. But cells are fine enough there, and a ripple that was already covered in full
went from a width of 1.12 to 1.35. It also redrew the noise of every synthetic scenario.

That trial showed that `test_it_agrees_more_closely_over_the_patients_own_other_modifier` holds for only about four draws of the noise in five. Its limit is 0.04, and over 42 draws its figure was 0.035 with cells and 0.037 with waves.

**A sum for every product, with no random signs.** I expected far more power. By calculation there is next to none: the probes share 5% of a patient's length, so each sum's noise grows with their number.
Noise is already 38% of a probe's variance at 12,000 rows. More length would widen every other profile.

**The learner's own effect as a probe.** Its predicted effect hardly varied in these worlds.

## What stays open

- The intervals widen, and the estimates do not follow the ripple. A slow one gets about 1.6 times the width that it needs.
- A quicker or fainter ripple is missed, as the table shows.
- **A smooth effect that levels off in the sum of four numbers covers 75%.** That was not known before. It needs products of three, for which the features have no room, and what is left is too faint to probe.
- The learner does find the ripple in three numbers, in the part of the outcome that both arms share: the correlation was 0.6 to 0.9. Its terms that read only modifiers could become features, and then be fitted.
  It did not find the ripple in four.
