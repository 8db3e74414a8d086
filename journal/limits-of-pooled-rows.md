# Faulty hospitals that pooled rows cannot find either

## The problem

Some faults stay under 90% coverage. Is that the price of summaries and noise, or of the rows themselves?

## The measurement

`paths/limits_of_pooled_rows.py` has every row and no noise, and is told which hospital may be at fault, and how. From 100 draws with the fault and 100 without, it measures the headline's bias, and how far the fault separates that hospital from the others.
From those it works out, taking both as normal, the most that any rule on that gap could cover. Sound intervals may be 5% wider on average, of which the hospital has its share by rows.

| Fault | Bias, in standard errors | Separation, in standard deviations | Pooled rows cover | With the best rule | fedeffect |
|---|--:|--:|--:|--:|--:|
| W37: a slight shift at the largest of three | 3.4 | 2.9 | 8% | 81% | 24% |
| W37: `riskier-no-effect` | 5.9 | 3.9 | 0% | 89% | 85% |
| W9: `risks-half-recorded` | 1.5 | 2.0 | 67% | 82% | 62% |

None reaches 90%. In the first and last, fedeffect is well short of the best rule too. The first rule takes sound hospitals to have no true differences. Where they have some, [a trial of such a rule](likely-swaps.md) made intervals 12% wider to cover 32%. None was built for the last.

## Pairs of worlds with the same rows

- **W36 and T3.** A hospital that counts six times its events has the very table of one with six times the risk: the tests make both with one function. The truths are -0.018 and -0.036, so no estimate is within 0.005 of both. The interval spans both, and T3 limits the error to face value's.
- **P22.** Two like hospitals and a third that truly differs are the first fault above, made larger. Naming it less often, from 30% of `varied-3` to 2%, took that fault's coverage from 24% to 10%. A needless warning does less harm, so the rule stays.
- **W21.** [Earlier trials](bugs/profiles-and-sites-under-cover.md) show that no interval as narrow as `borrowed` covers a lone odd site. `effect` does.

## Not limits of the rows

- **W37, `swapped-tiny`,** covers 88%. Its sites of 40 patients send no effect of their own.
- **W8.** Where seven of eight sites lack a confounder and have its proxy, 92% of 160 intervals cover, and the sites are set aside in 75%.
- **R16** asks that a confounded site with a quarter of the rows stay in. T2 requires two of eight such sites to be set aside, and a site that is set aside counts against the coverage rule. The study's failure names the column and the remedy.
- **P9.** One of three sites of 400 with swapped arms was refused in 53 of 60 draws, and lay apart in the other 7. 0.5.0 refused it in 54.
- **P27.** The search finds three evenly spaced families among twelve sites, but they add only 5 nats, and need 12. They were reported as one in 5 of 5 draws, and evenly varying slopes as several in 5 of 5. A lower price would trade one error for the other.
