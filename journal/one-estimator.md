# One estimator for every outcome

## The problem

Only the main outcome had the doubly robust score. The others had the weights alone, and four patches: a formula that restored left-out patients, a Poisson model that each site fitted alone when a noisy flag said so,
and each site's lone models of blanks and of earlier cases. A small site cannot fit those, so at 160 sites of 150 a null effect came out as -0.032 (-0.046 to -0.018).
In the benchmark's harsh worlds a secondary outcome covered 77%. The flag also made Score five to ten times dearer by chance.

## The design

Every outcome goes through `modelled_means`, and every timed one through `RiskScore`. Three things make that affordable.

1. **A screen with one Gram matrix.** After the main models, one round counts events, one sends a Gram matrix and every regression's right-hand side, and one to three take Newton steps on the few columns that each regression chose.
   The same rounds fit who is blank, who had the outcome before, and who is censored at other times. Every regression has a free level at each site, so no intercept is shared, and a timed one has a free baseline in eight pieces.
2. **Shared censoring terms.** The censoring part of the score is linear in the risk ahead. Its coefficients are worked out once for a block, and again only for the rows whose follow-up or limit differs.
3. **Few knots for a rare outcome.** The risk ahead is worked out wherever a usual patient's cumulative hazard passes a tenth, and interpolated between. The main outcome keeps all 21 edges, so its score is unchanged.

| Option | Verdict |
|---|---|
| Run the main outcome's whole code for each outcome | Not built. By the profile it is 2 to 3 µs for each row and outcome, so 80 would cost 20 times one |
| Add the outcomes to the main fit | Not built. Each needs its own curvature, about a million entries a round at 150 terms. Studies that differ in their further outcomes would also stop sharing the main fit |
| One linear solve with the shared Gram matrix, and no Newton step | Not built. For a flag in 5% with a ratio of 10 it gives a log ratio of 6.2 for 2.3, and iterating with that matrix diverges, since the true curvature is 4.8 times as large |
| A compiled kernel for the risk ahead | Not built. Knots gave most of the gain in Python |
| Correct the propensity for earlier cases by refitting it | Replaced. A model of who was excluded, by arm, needs no propensity, is the same as that of blanks, and gives the shift by Bayes's rule |
| **Screen, then Newton on a few columns** | Chosen |

## What each change gained

**The same outcome in either role.** [`either_role.py`](paths/either_role.py), 30 draws of each world, before products and steps were screened. Cells are the effect's bias, mean width and coverage. The pooled analysis knows the true models.

| World | As the main outcome | As a secondary one | Pooled width |
|---|---|---|---|
| Binary | -0.001, 0.041, 100% | -0.001, 0.040, 100% | 0.038 |
| Rare, with steep confounding | 0.000, 0.0084, 100% | 0.000, 0.0084, 100% | 0.0094 |
| Continuous | 0.002, 0.102, 100% | 0.000, 0.101, 100% | 0.096 |
| With a square and a product | 0.000, 0.109, 93% | 0.006, 0.133, 97% | 0.096 |
| Blanks, at 100 sites of 80 | -0.001, 0.050, 100% | -0.001, 0.047, 100% | 0.046 |
| Timed | 0.004, 0.047, 100% | 0.004, 0.047, 100% | |
| Timed and rare | 0.001, 0.011, 93% | 0.001, 0.011, 90% | |
| Most are lost, at 100 sites of 40 (W19) | -0.005, 0.091, 90% | -0.019, 0.117, 97% | |
| Its own loss, at 80 sites of 100 | 0.007, 0.071, 87% | 0.008, 0.071, 93% | |
| Earlier cases, at 80 sites of 150 | -0.001, 0.037, 97% | -0.001, 0.040, 100% | |

**An allowance for bias of its own.** A further outcome now sends how far the weak terms and the balancing moved it. These are the eleven small harsh worlds, with a coin as the main outcome, so that no term is sought for the outcome's sake. Cells are from [`harsh_secondary.py`](paths/harsh_secondary.py), in the oracle's standard errors.

| | Draws | Error | Width | Coverage |
|---|--:|--:|--:|--:|
| 0.6.0 | 132 | 1.83 | 1.10 | 77% |
| Its own model, with no allowance | 132 | | 1.02 | 77% |
| **With the allowance** | 132 | 1.66 | 1.20 | 90% |
| Also counting its own weak columns' move ([kept here](paths/weak-columns-of-further-outcomes.patch)), in two forms and with other noise | 132 | 1.67 | 1.21, 1.23 | 86%, 86% |
| That, with twice the allowance | 132 | | 1.49 | 87% |
| As the main outcome, on 0.6.0 and now | 44 | 1.42, 1.30 | 1.53, 1.55 | 95%, 98% |

So no allowance reaches 93%: the misses are where the search found no trace. That needs the survey's waves and directions for each outcome, which was not built, and W40 stays open for it.

**Terms of its own (W40).** A rule on three signs confounds a secondary outcome alone. Cells are its bias in standard errors, on 40 draws. As the main outcome it has 0.0 to 0.1.

| The rule's threshold | 0.6.0 | Steps at quartiles | Steps at sextiles, with products of each covariate's best step |
|---|--:|--:|--:|
| At the median | 0.60 | 0.25 | 0.18 |
| 0.3 deviations under it | 0.71 | 0.56 | 0.39 |

Polynomials alone left it 0.46 from the main outcome's estimate, which is no gain. The steps were chosen after seeing these worlds, so a threshold between two of them is the fairer figure.

**Less noise on a rare outcome.** Its events are in three sums, each with its own noise, and the score read only one. So its risks are moved towards those of its hazards, as far as noise explains the gap.
Cells are the secondary risk differences' error and width over a pooled analysis's, and their coverage, in `benchmarks.accuracy.omop` with 79 secondary outcomes.

| World | 0.6.0 | The score alone | With that step |
|---|---|---|---|
| `4`, 10 draws | 1.38, 1.45, 97% | 1.52, 1.39, 97% | 1.26, 1.30, 96% |
| `8 --on-treatment`, 5 draws | 1.10, 1.19, 94% | 1.14, 1.23, 94% | 1.14, 1.22, 93% |

The pooled analysis covers 95 and 93% there. Other changes of this release redrew the noise between the last two columns.

**Patients whose outcome is never recorded.** A further outcome now has the main one's bound for them, if it has a shared model of blanks. Where a quarter of the patients never had a value, the main outcome's bound applied in 35 of 40 studies of 1,500 to 8,000 rows.
The secondary one's applied in none, since the shared slope stopped short of a chance of 2%. With a site's own multiple of the shared predictor, as the main models have, it applied in 39.

## Wrong guesses

- **That products could be offered only among the columns that passed the screen.** A covariate that acts only in a product never passes. A continuous outcome was then 1.8 times as wide as in the main role. Products of the 12 leading covariates are now screened too.
- **That noise for a usual patient hides one who has an event.** Those with events have unusual covariates, and one event told 0.24 where 0.11 was charged. A patient now counts for less in a fit if her columns are longer than usual, which bounds it.
- **That a tenth between knots always suffices.** Where 98% of an arm stop, the estimate rests on the interpolation. With 20,000 rows and no noise, it added 0.05 standard errors of bias in 24 paired draws, and that share grows with the study. The spacing now shrinks with the loss and the events.
  The secondary effect is still 0.27 standard errors low there on 72 draws, as it was on 0.6.0, where the main one is 0.1 low.
- **That a modelled outcome tells half as much of membership.** Its squares tell the rest, so the full charge stays, and its denominators have more noise.

## What it costs

The aim was that 80 outcomes cost at most 1.5 times one, and **it was missed.** These are core-seconds for one outcome and for 80, from single runs of `benchmarks.speed.outcomes` on a busy machine. Flat studies have four sites of 25,000 rows.

| | 0.6.0 | Now | Bytes of Score for each outcome, before and now |
|---|--:|--:|--:|
| Binary, in one process | 3.6, 4.2 | 4.2, 6.4 | 185, 105 |
| Continuous | 4.2, 7.0 | 3.3, 7.9 | 337, 265 |
| Timed | 5.4, 10.4 | 4.6, 13.6 | 321, 305 |
| OMOP, two sites of 40,000, with compiling | 11.1, 32.0 | 14.0, 26.1 | 556, 410 |
| Timed, on real nodes | 9.2, 16.6 | 9.0, 25.8 | |
| OMOP, four sites of 25,000, on real nodes | 18.2, 55.0 | 18.0, 47.3 | |

Release 0.6.0 was on its cliff in one process, where Score took 19.2 core-seconds and now takes 6.1. Off the cliff it was cheaper than this.
No part of the profile stands out now. Score spends about 0.5 µs on each row and timed outcome, in many small NumPy calls, so the next step is one kernel for all of a block's outcomes. A flat table's outcomes are also read again in every round.

## Privacy

| Sum | A patient's bound | Noise | Charged |
|---|---|---|---|
| Counts | 1, over all her rows | 8 | 0.04 for an outcome, with the Census |
| The screen | Terms as in the main fit, and a residual of 6 | What hides her in all the plain columns at once, and again for the products | Only the choice of columns reaches a result, as for the main survey |
| A fit's gradient | Columns of length 1 in the noise's units | Three times that | A ninth for an event, and at most a ninth for membership |
| Score's new parts | 2.5 times the noise | As the main outcome's | By the same rule |

All the regressions' noise grows with the root of their labels' total variance, so that 80 tell no more of a usual patient than one. In a small study a further binary outcome now costs 0.51 for 0.38, and a timed one 0.87 for 0.49. The main outcome's costs are 0.91 and 1.67.
These rounds open one total, and do not compare groups of sites. So a corrupt site can spoil a further outcome's model, though not the weights.

## Tests

`tests/scoring/test_one_estimator.py` is new, and the earlier expected failures of W19 and W40 now pass. The latter has 24 draws for 8, since a mean of 8 has a standard error of 0.16.

| Test | Change |
|---|---|
| `test_an_outcome_summed_from_its_own_rows_equals_one_summed_from_all` | Its binary case went with that short cut. The timed case is `test_hazards_summed_from_an_outcomes_own_rows_equal_those_summed_from_all` |
| `test_a_further_outcome_takes_under_500_bytes` | It counted 8 bytes for entries that are sent in 4. An outcome now has more entries and fewer bytes, so it counts the true bytes, and allows no more than 0.6.0's 320 |
| `test_a_site_that_misses_the_rehearsal_has_room_for_its_frequent_patients` | It failed for 2 of 10 draws of the noise, both before and after. It takes the median of five, with the same limit |
| `test_sites_that_stop_short_bias_no_risk_whatever_the_hazards_shape` | With a rising hazard the main effect's width is 0.0397 on average, for 0.039 on 0.6.0 and a limit of 0.04, so about four draws of the noise in ten failed. A median of three failed too. That case now holds the mean of ten draws to the same limit |
