# A large OMOP site with swapped arms

The largest site stayed `included` in four draws of four, which looked like a miss. But a site that [lies apart](a-site-apart.md) keeps that status.
In 14 draws of `outside` and `8`, with 24,000 to 32,000 patients, a warning named it every time, and the difference and hazard ratio always covered.

**The real fault was at 4,000 patients.** There the history's score fits each site's own chance, so the swapped site does not oppose the treatment's predictor, and often follows it. No other direction is clear by itself.

| Option | Result on seeds 1 to 25 |
|---|---|
| Pass on the sparse stage's distrust | Its groups hold two sites. The swapped one's z was -2.6 to 0.6 in four draws, and it needs -5. Not built |
| Add the log odds of "mirrored" over all six directions | They passed the threshold in 14 of 25 draws of `outside-small`, and 17 of 24 of `4` |
| The outcome's predictor alone | 8 and 6 |
| **All but the treatment's predictor** | 20 and 14 |
| The same, less the column that agrees most | 22 and 17, but it is no likelihood ratio, and sound sites come nearer the threshold |

The threshold is the other votes'. The rule only raises a doubt, of one site at most, and only if the votes raised none. It was not tried on flat studies, and so does not apply to them.

Seeds 110 to 139 were not used in that choice. Each cell is before and after, of 30 draws.

| | Site named | Difference covers | Hazard ratio covers | Difference misses with no such warning | Width |
|---|---|---|---|---|---|
| `outside-small`, half of its rows swapped | 5, 25 | 7, 13 | 10, 13 | 21, 5 | 1, 1.42 |
| `4`, a quarter swapped | 4, 18 | 27, 27 | 26, 27 | 2, 1 | 1, 1.12 |

It raised no doubt in those 60 draws when they were sound, nor in 24 sound draws of `outside` and `8`.

**The first row's coverage is still poor.** The site is named, but the other sites' reading often misses too. Probably the swapped site has cancelled their gradient, and left them poorly adjusted.
No combiner can mend that. The models would have to be fitted again without the site.
