# Profiles, `borrowed` and `whole_network` can cover too seldom

Recorded by the project's own accuracy benchmarks. None is fixed, and each has a test in `tests/combining/profiles/test_open_profiles.py` that is expected to fail.

- **Jagged effects.** At 15,000 rows, profiles covered 79% and 85% in two runs of 12 draws, each with a standard error of 4 points. The variance off the basis counts only once
  it is significant. Counting the largest grid's estimate regardless gave 87% against 85%, which is no cure, and was left out. Allowing for all that the rows cannot
  rule out would widen every small study several times: [profile intervals](../profile-intervals.md). No grid reads three modifiers.
- **`borrowed` at a lone odd site.** One small site cannot show that it differs by a standard error or two, so no interval that is narrower than its own can
  cover it whatever the truth. `effect` is the interval that does. The 1.12 times of the world `strays` was not measured again.
- **`whole_network`.** An absent site sends nothing about its effect. Only the outcome's whole range would cover one that is unlike all the others, and a continuous outcome has none.

## A second attempt at the first two

**A floor on `borrowed`.** We gave it at least a share of `own`'s half-width, within `effect`. One site of 400 among twelve differs by the amount shown, and its standard error is about 0.11. Each cell is the coverage in 24 draws.

| It differs by | As it is | A floor of 0.6 | 0.74 | 0.9 | `effect` |
|---|--:|--:|--:|--:|--:|
| 0 | 96% | 96% | 96% | 96% | 96% |
| 0.15 | 38% | 46% | 79% | 100% | 100% |
| 0.25 | 33% | 33% | 33% | 38% | 96% |
| 0.35 | 79% | 79% | 79% | 79% | 96% |

A floor would pass the test, which is at 0.15, and only move the miss outwards. By Pratt (1961), an interval that covers 95% whatever the truth has a mean width of at least 0.85 of `own`'s, even where the others predict the site exactly.
`borrowed` has 0.49 there, and `effect` 0.99. So the only cure is to publish `effect` twice, and we kept none.

**The treated arm's further variance, for a ripple.** An effect that varies off the basis adds to the variance of the treated patients' outcomes. We added that excess to every profile's variance, taking it from the true residuals, at two sites of 6,000.
Over 6 draws the ripple in three modifiers was covered in 92%, from 42%. But a flat effect's intervals became 2.2 times as wide. Where the treated varied a tenth more for a reason that no modifier shows, which is usual, they became 5 times as wide.
For a risk, the arms' variances follow from their means and say nothing. We left it out.
