# Profiles missed a ripple in three modifiers

- **How it showed.** With an effect of sin 3x sin 3y sin 3z, about a third of profiles covered.
- **Cause.** No grid read three modifiers. And profiles from the Fourier features ignored what the grids measured, on the assumption that the features had found it.
- **What we did.** Sites also measure four grids of three. What the grids surely show counts in those profiles too, less three times the detail that the features found.

| Mean coverage and half-width, in 20 studies of two sites | Ripple, 6,000 rows each | Ripple, 30,000 | Linear, 30,000 |
|---|---|---|---|
| Before | 41%, 0.18 | 29%, 0.10 | 100%, 0.070 |
| Grids of three | 65%, 0.46 | 29%, 0.10 | 100%, 0.068 |
| And counted from a z of 1.5, as for the small basis | The same | 92%, 0.72 | 100%, 0.081 |
| **And counted from a z of 3** | The same | 92%, 0.72 | 100%, 0.068 |

A wave in one modifier and a weave in two kept their widths, and a corner's grew by 2%.

- **Left.** At 6,000 rows a site, the grid's z is about 2, so the ripple is often missed. A ripple in four modifiers always is.
- **Tests.** `test_a_ripple_in_three_modifiers_is_mostly_covered_in_a_large_study`, and an expected failure for the smaller one.
