# The effect for one patient

In large studies, [Fourier features](fourier-effects.md) supersede this.

## Intervals when the truth is off the basis

The prototype's profile intervals covered 46-56% when the true effect had steps or ripples that the basis lacked. At
60M rows sampling error vanishes, so the interval is all about what the basis omits, which no sum over the basis measures.

What can be measured is how fast the signal dies away along the basis. We tried two rules on simulated sums with the
product's own basis: 2 to 6 modifiers, 60,000 to 60M rows and eleven shapes of effect, scored on 600 patients.

| Omitted variance | Jumps and kinks | Jagged | Smooth, width over error at 60M rows | Linear, the same |
|---|---|---|---|---|
| Half of what all Fourier terms explain | 76-99% | 70-92% | 7-12 | 1.5 |
| 2 × the last terms, 0.3 × the earlier, 0.01 × the named | 79-100% | 90-99% | 7-10 | 8-10 |

We took the second, with shares of 2.5, 0.4 and 0.005. Its cost is wide intervals for a linear effect in a huge study:
±14% of the effect's own spread, however many rows there are. We accept that, because a truth that is exactly linear is
a property of simulations.

Both rules failed on a number-by-flag interaction (59-80% from 600,000 rows): it is nearly orthogonal to every wave, so
it leaves no trace to extrapolate. No multiplier fixes that, so products of modifiers joined the basis, which
gave 94-100%. Of all 99 settings, 94 then covered at least 90%, and the worst 81%. The allowance is still a guess, and
the manual says so.

## Ripples that leave no trace

Those eleven shapes flattered the guess. A generator written to other tastes had the effect sin 3x cos 2y, and profiles
covered 47%. Any ripple faster than the waves, or oblique to them, is orthogonal to the whole basis. Faster joint waves
(1.8 radians an SD, for 0.7) only moved the holes: sin(2x + 2y) went from 25% to 61%, and sin 3x cos 2y stayed at 42%.

We had rejected a direct measure as needing another pass and failing with many modifiers. It needs neither. The first
65,536 rows are enough, and take 20 ms. Grids over one or two modifiers at a time see most of what matters. Subtracting
the noise from an analysis of variance would need each cell's leverage and the patients' clustering; the product of two
halves' residuals is unbiased with neither.

Coverage by the guess, then with the measure: 12 sites, a ripple of 0.7 under score noise of 4.5, ten draws.

| Ripple | 2 numeric modifiers, 20,000 rows | 60,000 | 300,000 | 4 modifiers, 60,000 |
|---|---|---|---|---|
| sin 4x | 63%, 100% | 53%, 100% | 56%, 100% | 27%, 100% |
| sin 2x sin 2y | 63%, 74% | 47%, 97% | 48%, 100% | 43%, 95% |
| sin 3x cos 2y | 50%, 67% | 35%, 98% | 27%, 100% | 32%, 95% |
| sin(2x + 2y) | 52%, 88% | 26%, 100% | 23%, 100% | 23%, 100% |
| The sign of xy | 97%, 97% | 85%, 100% | 84%, 100% | 51%, 100% |
| A box | 95%, 96% | 92%, 95% | 92%, 96% | 81%, 89% |
| None: the added width | 30% | 4% | 0% | 0% |

At 20,000 rows a two-way ripple is only about two standard errors of the measure. Allowing for all that such rows
cannot rule out would widen every small study's intervals several times, so those remain misses.

## IHDP: 150 patients and 25 modifiers

Root PEHE on CausalRFF's split, for files 1-8 and all ten. The target is 0.9 and 2.1.

| Method | Files 1-8 | All ten |
|---|---|---|
| The average effect for everyone | 1.34 | 4.57 |
| Ridge regression of doubly robust scores | 1.14 | 3.10 |
| The cross-fitted outcome models' own effect, projected on the basis | 1.20 | 2.80 |
| Cross-validated ridge for each arm, on pooled rows | 0.91 | 2.10 |
| Empirical-Bayes ridge, with one noise variance for both arms | 0.90 | 2.10 |
| The same with a noise variance for each arm | 0.90 | 2.09 |
| And with the arms' coefficients correlated, as shipped | **0.85** | **2.05** |

With 28 treated patients the weights drown everything. We had planned to shrink towards the outcome models, and sites
already sent that sum, but those models are corrected at 50-row sites and were no better. Plain regression needs one more
matrix an arm, and is confounded unless every covariate is in the basis. So it runs only then, only under 1,500 rows,
and only picks a point inside the doubly robust interval.

The variants were compared on this split and on four other choices of training rows. The correlated prior beat
cross-validated ridge on all five, by 5-22% on files 1-8, so the gain is not an accident of the benchmark's split.
