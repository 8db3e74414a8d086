# One model of each site

## The problem

Whether a site lies apart is a matter of thresholds. A fault just under one is not allowed for at all, and a sound site just over one is named.

## What was tried

`paths/one_model_of_a_site.py` gives each site four readings: sound, swapped, with no effect, and off by any amount. Each is at the site's own baseline, and has its noise.
The network's effect and the true spread between sites are integrated out. The interval then allows for each site's gap in step with its probability of being faulty.

It was tried on the headline alone, outside the product, from the sites' levels in about 40 draws from seed 700,000. It took the place of the rules for lying apart. Discordance and the refusals stayed, and it has no reading for a lacking covariate.
Each cell has the percentage covered, and the width over the oracle's.

| World | The rules | The model, in full from 0.5 | In full from 0.25 | Both | The rules, if the model gives 0.6 |
|---|---|---|---|---|---|
| `sound-3` | 98, 1.04 | 98, 1.06 | 98, 1.09 | 98, 1.07 | 98, 1.04 |
| `varied` | 93, 1.07 | 95, 1.07 | 95, 1.13 | 95, 1.10 | 93, 1.04 |
| `varied-3` | 100, 1.44 | 100, 1.34 | 100, 1.50 | 100, 1.49 | 98, 1.21 |
| `varied-4` | 90, 1.33 | 90, 1.32 | 93, 1.46 | 90, 1.50 | 90, 1.13 |
| `swapped-2` | 98, 4.75 | 85, 3.68 | 95, 4.28 | 98, 4.75 | 98, 4.75 |
| `varied-swapped` | 93, 3.88 | 78, 3.58 | 88, 3.69 | 93, 3.88 | 80, 3.60 |
| `riskier-no-effect` | 75, 2.61 | 78, 2.49 | 82, 2.55 | 80, 2.67 | 75, 2.61 |
| `risks-lost-events` | 98, 1.92 | 100, 1.89 | 100, 1.89 | 100, 1.97 | 98, 1.92 |

## Why the rules stay

The model loses where arms are swapped, probably because it reads only the effects, and the rules also read which patients a site treats. Using both gains two draws in one world, and makes `varied-4` 13% wider.
The last column names a sound site in 12% of `varied-3` and 10% of `varied-4`, against 32% and 22%. It pays with intervals that miss, which is worse than a needless warning.

The next thing to try is to put the traits' likelihood into the swapped reading.
