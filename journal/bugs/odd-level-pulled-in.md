# One odd level among many alike was pulled towards them

**Found by** a model tester of the fixes to the estimator, as what [an earlier fix](noisy-level-shrunk-away.md) left. Script: `noisy_kind ward`.

**How it showed.** Of ten units, one had another effect. Its interval missed in 2 of 8 draws. Where that effect was about 2.5 standard errors from the rest, it missed in half.

**Cause.** All the named terms share one ridge, which the many idle ones set. Such an interval covers on average over levels, and not the one that a reader cares about. A flag among idle modifiers fared the same.

**Fix.** The curve is fitted again with the named terms hardly shrunk. Every interval for a level, a profile or a profile at a site also reaches 1.8 standard errors either side of that fit. No estimate moves.
A number's curve from Fourier features has a prior of its own, and is as it was.

Coverage and half-width in 60 draws of four sites of 8,000, before and after:

| The odd level | Its curve | `predict --site` |
|---|--:|--:|
| Has four times the spread | 75%, 0.86; 97%, 1.09 | 83%, 0.85; 100%, 1.18 |
| Has the same spread | 50%, 0.073; 95%, 0.108 | 50%, 0.075; 97%, 0.113 |
| The same, with Fourier features | 77%, 0.111; 98%, 0.143 | 85%, 0.115; 100%, 0.150 |
| Is a noisy flag, beside two idle modifiers | 97%, 1.32; 100%, 1.37 | 98%, 1.59; 98%, 1.69 |
| Is not odd, and four modifiers are idle | 100%, 0.083; 100%, 0.108 | 100%, 0.103; 100%, 0.125 |
| The same, at sites of 1,000 | 100%, 0.22; 100%, 0.32 | 100%, 0.29; 100%, 0.37 |

The script now misses in none of 8. The fourth row did not repeat the 88% of [an earlier run](uneven-variance.md).

**Test.** `test_odd_levels.py::test_one_odd_level_among_many_alike_is_covered`

**Cost.** Where the effect does not vary, levels and profiles are 1.2 to 1.5 times as wide, which is near a subgroup's width. In single draws with 25 modifiers, profiles were 2.2 times as wide at 750 rows, and 1.2 times at 6,000.
An interval is no longer symmetric. The estimate itself is still shrunk, and so are products of modifiers.
