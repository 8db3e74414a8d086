# Finding corrupt sites beside each other, and at any size

The first rule ([who borrows from whom](transfer-model.md)) was tuned on one world: 40 sites, the largest with 15% of
the rows. We then drew site sums directly, over 10 to 40 sites, a largest site with 15% to 42% of the rows, and 200,000
or 60M rows. The largest site and a tenth of the rest were corrupt. It failed in three ways.

## The core emptied

At 60M rows, with a flipped outcome 200 standard errors out, the headline sometimes stayed at face value. I had assumed
that gross faults were the easy case. After the first sweep a flipped site still bent the fit, yet the spread fell
from 97 standard errors to about 1. Every site then missed the fit and went to the tail. With nobody in the core the
bound looked good, and the fit swung between all and none until its sweeps ran out.

The spread may now fall only as far as leaves the middle site within 1.5 standard deviations. The gross sites go
first, the fit comes clean, and the spread follows.

## Slight gaps broke the majority

At that size a sound site with unusual patients is often surely out by a little over the margin, since the truth is
not quite on the basis. One such among ten, with two corrupt, made 30% dissent, and nobody was replaced.

A margin that grew with the widest gap would let one tiny site in the wrong units hide a biased largest site. So gaps
are excused only when that makes a majority, and at first only if they were small both in themselves and beside the
widest. We first excused all such gaps at once, which excused the largest site too in 1 draw of 100. They now go one at
a time, by how little they move the headline.

## Two odd sites hid each other

Each site was tested against a spread that the other corrupt ones had widened. We now integrate over the centre, the
spread and who strays. On levels alone, with each test's threshold set for 2% false alarms, the share of draws in
which it found a largest site that held 30% of the rows and was about 11 of its own standard errors out:

| Prior on strays | 10 sites | 20 | 40 |
|---|---|---|---|
| Each slips by any amount | 52% | 48% | 38% |
| Or most share one slip | 66% | 74% | 73% |
| And large sites are likelier to stray | 80% | 87% | 87% |

A prior even in the log of the spread put nearly all false alarms at wide spreads (4-5%, against 0.5% at slight ones),
so it is even in the spread itself until a typical site could show it. Three more faults turned up in tests. A fixed
share of strays called four sound sites in a thousand strays, so one account has only one or two. A slip scaled to
the typical site could not reach one whose outcome, and so its error, was a thousand times too large. And among six
widely varying sites, five lay close by luck in 5% of draws, so small networks get a smaller share.

## All three together

The headline's error over face value's, then how often the largest site was flagged, in up to 100 draws. "Ideal" is
the error if the corrupt sites were known. A shift's size is face value's bias, in its standard errors.

| Sites | Largest | Fault | Method 1 | Method 2 | Ideal |
|---|---|---|---|---|---|
| 10 | 15% | Flipped, 60M rows | 0.28, 95% | 0.004, 100% | 0.004 |
| 10 | 30% | Flipped, 60M rows | 0.24, 92% | 0.004, 100% | 0.003 |
| 20 | 15% | Flipped, 60M rows | 0.11, 99% | 0.004, 100% | 0.004 |
| 40 | 15% | Shift of 8 | 0.32, 92% | 0.17, 100% | 0.14 |
| 40 | 30% | Shift of 8 | 0.72, 50% | 0.56, 70% | 0.15 |
| 40 | 30% | Shift of 12 | 0.43, 82% | 0.20, 97% | 0.10 |
| 20 | 30% | Shift of 12 | 0.30, 92% | 0.20, 97% | 0.11 |
| 10 | 30% | Shift of 12 | 0.36, 87% | 0.31, 91% | 0.11 |
| 40 | 42% | Uneven shifts, of 12 | 0.45, 82% | 0.35, 90% | 0.12 |
| 40 | 30% | Shift of 20, and sites truly vary | 0.24, 95% | 0.09, 100% | 0.07 |

Sound networks flagged someone in 0-4% of draws, over 6 to 40 sites and spreads from none to five standard errors;
under method 1, in 0-3%. The worst is ten widely varying sites.

## From rows

A generator unlike `synth` then ran whole studies: 60,000 rows at 20 sites, the largest with a quarter, unless said.
It showed two more faults. A sound site that was out by chance, or was swept into the corrupt sites' family, could
still break the majority, so unsure gaps are excused too. And where a fault flattens the effect, method 2 was at first
*worse* than method 1 (29 against 39 draws of 60), because it looked at levels alone. A site that the fit has set apart,
on shapes as well, now needs a probability of 0.3. Neither change moved the false alarms above by over half a point.

Draws in which the largest site was flagged. Both repairs were made on these same draws.

| Fault | Draws | Method 1 | Method 2 |
|---|---|---|---|
| Outcome flipped: binary; continuous at 10 sites | 60; 60 | 58; 60 | 59; 60 |
| Treatment flipped: binary; continuous | 60; 60 | 59; 60 | 60; 60 |
| Outcome times ten | 60 | 60 | 60 |
| Treated outcomes shifted, the largest with 42%: binary, by 40 points; continuous, grossly | 60; 60 | 59; 60 | 60; 60 |
| The same by a third of the noise; by 12 points | 60; 60 | 58; 35 | 59; 44 |
| A hidden confounder: binary; continuous, and sites vary | 60; 60 | 53; 60 | 57; 60 |
| Outcomes shuffled; the outcome leaks into a covariate | 60; 60 | 45; 39 | 49; 43 |
| 2M rows: three flips, a confounder, a small continuous shift | 50 | 47 | 50 |
| 2M rows: a shift of 2 points, which is about how far the sites truly differ | 10 | 1 | 1 |

On `corrupt`, 80 draws before those two repairs, the error went from 0.163 of face value's to 0.156, and the largest
site was flagged in all.

## Not solved

A fifth of the pool's error needs a shift of 12 to 20 when the largest site holds 30% or more, where knowing the
culprits would need 6. Such a site is measured far better than any other, so it can be surely different and still
within the spread that the rest allow. A lower bar would flag the largest site of sound networks that vary slightly.
If the corrupt sites hold half of the patients, nobody is replaced, by design.
