# How finely is a patient's term rounded?

Every sum over rows is of whole numbers, so that no order can change it. Until 0.7.0 each term was rounded to 2^-20 of a patient.

## The problem

That step suits a weight near 1. With `att` and 1 patient in 1,000 treated, a control weighs 0.001. If the risk is 0.00035, her weighted residual is -3.5e-7, which rounds to 0, while the few with an event count in full.
At 8M rows the controls' risk doubled ([the bug](bugs/rounding-doubles-rare-risks.md)).

We then set 60M rows of four kinds against sums in floating point, with from 1 in 2M to half in either arm. Like rows all round one way, so this is the worst case. Release 0.7.0 failed 67 of those 72 worlds. The faults were at both ends:

| Sum | Fault |
|---|---|
| A light arm's residuals, time at risk and events | They round to nothing, or by several per cent |
| A light arm's squared weights, and so its variance | 0 for any weight under 0.0007 |
| A heavy arm's squared weights | A weight of 3M overflows 64 bits by itself |
| The regression for profiles, the evidence of bias, matching's imbalance | As the residuals |
| Chances of treatment | They were held above 2^-20, which 60 treated among 60M reach |

## The options

| Option | Why not |
|---|---|
| Dither each term by a hash of the row | It removes the bias, but each row then adds noise. By calculation that equals the light arm's own sampling error at a weight of 1e-6. It needs a key in every kernel, and does nothing for overflow |
| A finer step for all, such as 2^-28 | Squares need 80 bits of range between the lightest and the heaviest arm |
| Two words for each sum | It doubles the conversions in the hottest kernel, and still loses the squares of the lightest weights |
| A step from each arm's usual weight | A late site with a thousand times the planned share of treated would overflow in silence |
| **A step from each sum's limit on one patient** | Chosen |

None but the last was built.

## The bounds

Privacy already limits what one patient can add to each sum, to 2.5 times its noise. That limit comes from the public plan, and holds at any site. `steps_within` gives the power of two at which it is between 2^35 and 2^36 steps.

- **Overflow.** A site's sum holds 2^63 / 2^36 = 134M patients who are all at the limit. Products are scaled by both terms' limits, so the same holds for them.
- **Rounding.** Each row errs by at most half a step. For 2^26 rows (67M) that is 2^-10 of the limit, or 0.25% of the noise. For a product it is a few times that, since the limits are rounded up twice.
- **The same bits.** Steps are powers of two, so scaling is exact. NumPy and the three kernels agree in `test_row_sums`.

The regression for profiles multiplies terms by 12-bit features in doubles, which leaves no room for 36 bits. It sums each term's remainder in a second row, for 40 bits in all.
Counts keep 2^-20. Table 1 and the balance of histories already divide by the usual weight.

## Wrong guesses

- We first took 2^33 steps. The products then erred by 0.37 of their noise, or 4% of a variance.
- We first gave an arm's count of rows the step of its scores. With a rare arm those are huge, and the squared count rounded to 0.

## What is left

With 40 treated among 4M, the sums are right, but the noise on that arm is 0.05. So an effect can be -0.15 (-0.25 to -0.02) where the controls' risk is 0.001, which is impossible. That was one of twelve effects.
The fits round residuals to 16 bits of the largest, so they cannot see a chance under 1 in 65,000. We found no estimate that this moved.
