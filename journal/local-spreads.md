# `borrowed` where small hospitals differ

## The problem

The manual says that `borrowed` covers on average over sites. In two worlds it covered 76 to 78% of the smallest third. In `family` they have an effect of their own, and in `strays` each is 2.2 standard errors from the rest.
The model has one spread between sites, which the large ones prove to be nil. In `family`, the small sites' errors scattered by 0.5 of their own standard error, where 0.35 was stated.

## The change

Each family, and each third by size, gets a posterior for a further spread from its own sites' gaps. A site's variance is at least its expected squared error under either. No estimate moves.
A family that holds large sites rules such a spread out at once, so only small sites that stand alone pay.

Cells are the smallest third's coverage, and its width over an oracle's at each site alone. `own` has a width of 1.1 to 1.9. There are 16 to 48 draws, on which the priors were chosen.

| The prior chance that a third has no further spread | `family` | The same at 0.3 of the rows | `strays` | `sound` | `mild` | `varied` |
|---|---|---|---|---|---|---|
| 0.6.0 | 78, 0.45 | 89, 0.78 | 76, 1.09 | 97, 0.24 | 98, 0.49 | 94, 0.94 |
| 0.7 | 94, 0.68 | 97, 1.27 | 79, 1.14 | 98, 0.26 | 98, 0.51 | 95, 0.99 |
| **0.4** | 94, 0.70 | 97, 1.29 | 82, 1.16 | 98, 0.33 | 99, 0.59 | 95, 0.99 |
| 0.15 | 96, 0.75 | 97, 1.31 | 87, 1.18 | 99, 0.47 | 99, 0.73 | 95, 1.00 |

At 0.4, `strays` covers 93% over all its sites, which is what the manual promises, and `family` 98%.

**The smallest third of `strays` stays at 82%.** I guessed that cutting `borrowed` to the valid interval lost the rest. Uncut, it was half as wide again and covered one point more.
The misses are sites whose noise took them back to the prediction, two standard errors from their truth, where `own` only just misses too. No interval that is narrower than `own` can cover those.

Learning a family's mean from a sealed total, so that small hospitals gain more, was not tried.
