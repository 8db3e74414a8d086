# Fewer rounds

Every round waits for the slowest hospital, and costs each coordinator a plan, a commit and a combination. An OMOP study had 26 to 30 rounds and a flat one 13 to 19.
The aim was half, with accuracy and privacy no worse. **It was missed.** Studies with secondary outcomes or subgroups' models come nearest. An OMOP study lost a quarter to a third, and a plain flat one two rounds at most.

The draws are paired by data and not by noise, since noise is keyed on the request. `paths/fewer-rounds/paired.py` runs them, and `table.py` compares them.
"After" also has the other changes that were made to the learner at that time. Error is the root mean square distance from the truth, in the standard errors of the oracle or the pooled analysis
(for plasmodes, the product's own before). Its ± is that of the paired difference.

| World | Draws | Rounds | MB from a site | Error | Width | Covers |
|---|--:|--:|--:|--:|--:|--:|
| OMOP, 8 sites | 12 | 30.0 → 21.1 | 5.29 → 2.86 | 1.21 → 1.21 ± 0.01 | 1.16 → 1.17 | 95 → 95% |
| OMOP, 4 sites | 20 | 26.8 → 19.6 | 2.11 → 1.42 | 1.27 → 1.24 ± 0.03 | 1.26 → 1.25 | 97 → 97% |
| OMOP, outside world | 8 | 28.0 → 17.8 | 3.07 → 1.56 | 1.13 → 1.02 ± 0.04 | 1.16 → 1.16 | 93 → 96% |
| The same, small | 8 | 26.5 → 19.0 | 1.63 → 0.90 | 1.33 → 1.37 ± 0.08 | 1.23 → 1.23 | 91 → 95% |
| Harsh flat worlds | 22 | 17.6 → 16.8 | 1.28 → 1.29 | 1.46 → 1.38 ± 0.06 | 1.51 → 1.48 | 100 → 100% |
| Blind flat worlds | 7 | 19.7 → 18.1 | 1.99 → 1.92 | 1.84 → 1.85 ± 0.08 | 1.49 → 1.52 | 100 → 100% |
| Ordinary, 60,000 rows | 20 | 13.9 → 11.8 | 0.59 → 0.55 | 1.28 → 1.30 ± 0.05 | 1.05 → 1.07 | 85 → 90% |
| Plasmode, NHEFS | 32 | 13.4 → 11.4 | 0.15 → 0.14 | 0.88 → 0.96 ± 0.06 | 1.00 → 1.02 | 94 → 97% |
| Plasmode, RHC | 32 | 19.0 → 19.0 | 1.83 → 1.83 | 0.91 → 0.88 ± 0.08 | 1.00 → 1.02 | 94 → 97% |
| Plasmode, Rotterdam | 32 | 15.2 → 14.1 | 0.41 → 0.38 | 0.36 → 0.36 ± 0.04 | 1.00 → 0.91 | 100 → 100% |

No error is worse by two of its standard errors. The first two rows were extended because they had looked worse: on the first 8 draws at 4 sites the error went from 1.21 to 1.27 ± 0.02, and on the first 4 at 8 sites the width from 1.14 to 1.17.

## Asking several things at once

| Option | Finding |
|---|---|
| One request whose layout joins all the fits' sums | Not built. The noise hides one patient in the whole vector, so each of G fits would get G times the variance. A fit's bytes would depend on what ran beside it, and studies would no longer share rounds |
| Each fit as a further, pretended site | Not built. Quorums, floors and stragglers all count sites |
| **Sections:** up to four whole requests in a round, each sealed, charged and opened by itself | Chosen. A fit's request, noise and sums are those that it would have alone |

A flat study with a secondary outcome and subgroups' models takes at most 0.6 of the rounds, and gives the same bytes as when its fits run one at a time (`tests/planning/test_sections.py`).
The further outcomes' models start while the study's weights are being balanced, and the Census joins the last round of fitting.
The sites that propose terms keep that round to themselves, since they take far longer and the rule for stragglers would drop them. Three or more of them also take the first fit in it.

The planner now sees every fit through one protocol, `Fitting`, and `planning/fitting.py` alone says which may run together.

## The sparse descent

It always took 10 steps, or 5 in a small study. Now the tally also brings gradients, so that the first step is a real one, and the last step is taken without a round to check it.
Each model stops once its step is under 3% of its signal (1% under 6,000 rows) and the signal is steady, after 3 to 9 steps.

| Tried (`stand_in.py`, `other_steps.py`) | Finding |
|---|---|
| Block quasi-Newton updates, and several directions a round | Little gain for their bytes |
| A damping that adapts (Barzilai–Borwein) | Quicker on easy data. With 5,000 rows and strong confounding it left a bias of 0.54, against 0.45 with the fixed damping |
| A further relaxed step without a round | No gain |
| Four steps for small studies | Left 0.472 of faint codes' confounding, against 0.427 before and 0.433 with five, on 48 draws. Dropped. Release 0.6.0 left 0.398, so most of that loss came earlier (W3) |

Where confounding is spread over hundreds of codes (`hard_worlds.py`), the root mean square bias at two strengths of confounding was:

| Rows | Steps | Ten steps, before | Now |
|--:|--:|--:|--:|
| 5,000 | 6.4 and 8.2 | 0.29, 0.54 | 0.30, 0.58 |
| 20,000 | 6 | 0.16, 0.26 | 0.18, 0.25 |
| 80,000 | 7.5 to 8 | 0.42, 0.62 | 0.30, 0.56 |

## The end of the dense fit

On 61 draws without Score's noise, one step of the balancing solver in place of two moved estimates by 0.04 to 0.15 standard errors, and leaving out the last fit by 0.04 to 0.06.
Both are now left out, unless weak terms confound. A free step on the terms' coefficients, in place of the last fit, was slightly worse.

**A wrong guess:** that a small χ² shows a fit to have settled. A chance that is heading for 0 has almost no χ², and far to go. Unrecorded outcomes then went unnoticed in 3 draws of 12, and one interval was 2.4 times as wide.
The last fit is now kept until every coefficient's step is small too, and none of 12 fails.

The redrawn noise also exposed an older fault. With proxies whose biases cancel, a sound site was said to lie apart in 3 draws of 12. That is now 0 of 16.
[Several tests](changed-tests-of-0.7.0.md) had rested on one draw of the noise.

The further fit redrew the noise of five more tests, which failed. On 12 to 96 draws each, none was clearly worse with it than without, so the rule stayed.
No narrower rule parted them from the cases that need the fit, neither by the step's length nor by the bias that it removes.
The limit of 0.2 under 200,000 rows has little evidence: the interval that was 2.4 times as wide was 1 study of 30 without it, and none of 30 with it.

Four of the five [rested on their draws](changed-tests-of-0.7.0.md#tests-that-rested-on-their-draws). The fifth showed a fault in the outcome's bounds, in 1 study of 48.
Ten patients lay just beyond the bound, and the Census counted 10.6, 4.2 and 6.6 in three bins, with noise of 2.5. Together those passed 20, so the bound went from 70 to 520, and the interval was seven times as wide.
A bin that may be empty now ends the bins that are added, as it does in the allowance for cut values. The shares of 20,000 simulated counts with that noise were:

| True counts | Widened too far | The whole tail held |
|---|--:|--:|
| 15, 0, 0 | 2.7 → 1.4% | 5 → 4% |
| 30, 0, 0 | 4.4 → 2.3% | 100 → 100% |
| 30, 15, 8 | 2.5 → 2.2% | 89 → 88% |
| 14, 8, 4 | 0.7 → 0.5% | 35 → 31% |
| 20, 3, 8 | 0.8 → 0.8% | **88 → 27%** |

The last row is the price: a few patients beyond a gap are more often cut, and left to that allowance.

## Sending less

The sparse sums go in 32 bits, which with the fewer steps took a third to a half off an OMOP study's bytes. Profile was padded for the longest answer that any table could give.
It now has room for what the standing profiles show that it may need: 20.6 kB became under 5 in one test's table, or 13.8 with a column of open text.

Score's dependent sums are still sent. They are about 8 kB of 85, and leaving them out changes how the noise on the others must be drawn. Words of 16 bits were not tried.

## What a study costs beside its rounds

The README's study was to take 4 s. In four alternating runs on four busy cores, 0.6.0 took 12.1 to 16.6 s and 31 to 37 core-seconds, and this code 9.5 to 10.7 s and 24 to 25. **The aim was missed.**
The OMOP code is now loaded once, before the sites fork, and a release log that is about to be deleted is not synced. What is left is flat: answers 17%, loading the tables 15%, imports 8.5%, compiling 7%, the gate 5.5%.

At 1,000 sites and 10M rows a study takes 10 rounds and about 5 core-seconds at the coordinator: labels and groups 1.6, planning 1.2, combining 1.2 and opening 0.9.
That is many small NumPy calls for each site, and would need arrays across sites. On real nodes it took 26.6 s against 27.3, in one run each, which is no gain.
Decoding a round's request and summaries once gave 0.92, 0.84 and 0.68 core-seconds against 0.87, 1.04 and 0.80, which is within the noise.

## What is left

- The dense fit waits for the sparse scores. Starting it on an early score would save 2 or 3 rounds, but every site would score its histories twice.
- A hard flat study spends its rounds on cycles of survey and fit, each of which needs the one before.
- With 1,000 sites of 2,000 rows, all are in the panel and send 1.48 GB, mostly curvature. A section could ask a few for the curvature, and all for the gradient.
- A site that drops out midway through the sparse fit moves the estimate by about -0.2 standard errors.
