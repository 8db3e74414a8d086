# The fence cut values that a small divisor made large

**Found by** the fixer of [the long stays](fence-cuts-long-stays.md), and kept as an expected failure.

**How it showed.** With a stay written as `1 / GREATEST(pace, 0.0001)`, the rare long stays were cut out of the mean, and no interval covered.

**Cause.** The likely range took each divisor at its median.

**Fix.** A divisor counts as near to zero as its columns allow. A quotient of stored columns, their differences and a shifted or capped divisor is measured as one column.
Where a divisor may be zero, its inverse is measured: in full if it has no constant with which to aim, and otherwise as far as enough patients reach.

Coverage of six draws, and the half-width, at six sites of 2,500:

| Outcome | Before | After |
|---|--:|--:|
| `1 / GREATEST(pace, 0.0001)` | 0, 0.09 | 6, 0.44 |
| `1 / (a - b)` | 0, 0.08 | 6, 0.53 |
| A capped column over one that has zeros | 0, 0.07 | 6, 0.48 |
| `cost / GREATEST(days, 1)`, where both have the tail | 6, 121 | 6, 7.5 |
| `LEAST(cost, 900000) / days`, likewise | 6, 111 | 6, 543 |

**Tests.** `test_a_quotient_that_a_rare_small_divisor_makes_large_counts_in_full` and the next, in `tests/disclosure/test_chosen_patient.py`.

**Cost.** The last row, and likewise a cost over a span between choices of dates (131 to 514).

**What cannot be mended.** A divisor whose terms could cancel, such as `a + b - c`, has no bound, and `1 / (bed - 699.999 + hiv / 2)` is of that form.
Noise that followed its few far values would show the chosen patient, and no noise that ignores them can hide them. They are still cut, unless the study gives the divisor a floor: `test_open_biases.py`.
