# Matching and strata, when one patient moves others

How can patients be matched within a site, if no sum may tell much of any one of them?

## What one patient changes

With the scores and the order fixed, take one patient out of a greedy 1:1 matching. At every later step, the controls who are still free differ by at most one. So at most one other patient joins or leaves the matched, though many pairs may change.
That holds for sums over the matched rows, and not for sums over pairs. These are measured changes in the others' weights, on removing each patient in turn:

| Design | Mean sum of squares | Most |
|---|--:|--:|
| 1:1 | under 1 | 1 |
| 1:2 to 1:100 | 0.08 to 0.53 | 1.5 |
| 5 strata | under 0.2 | |
| 50 strata of 2,000 rows | 3.3 | 11 |

So the budget charges membership twice, and the least noise grows as the root of the strata beyond five.
Through the whole pipeline, one patient moved no entry by more than 0.9 deviations of its noise. Two leaks were found that way and closed: empty strata moved the count of unlikely patients by 4.2, and a frequent patient moved the count of controls by 4.3.

## The choices

- **The score is the shared model's alone,** unless the site [prescribes in its own way](#a-sites-own-score). A site's own terms let one patient move every score there.
- **The figures are not adjusted by regression.** Adjusting is more precise, but would not equal MatchIt's. The outcome's model gives the variance, and the imbalance that is left, by which the interval moves.
- **The variance is not clustered by pair,** since one patient can change every pair.
- **A page of a large site is chosen by a patient's key,** so that nobody can push another into the next.
- **A high ratio is lowered in a small cohort.** The count of controls has the ratio times the usual noise, and at 100 that closed the totals of a study of 1,400.

## Against R

`python -m benchmarks.accuracy.designs.matchit` gives MatchIt 4.7.2 and `coxph` the same score and order, with no noise. In 9 runs no weight differed. Hazard ratios were within 0.0002 without censoring, and within 0.0022 with it, since fedeffect groups time and weights for censoring.

At one site, the Score round of 1:4 matching held at most 123 MB with a million rows, and 132 MB with three million.

## The imbalance that is left

It was first an allowance, which made `strata-stay` 1.21 times as wide as the pooled analysis. But it is measured far more precisely than the effect, so it is no doubt. Moving both ends by it gave a width of 0.96 and the same coverage, 97%, on 60 of the same draws.
On 100 new draws each, risk differences covered 92% and hazard ratios 89% and 94% in the two timed worlds of strata, where the allowance had given 96% to 97%. The intervals' middles had no bias, and deviations of 1.04 to 1.13 of their errors; in 60 other draws, 0.90.

Matched measures leaned towards zero in an outside check. In 45 draws of `pairs-omop`, the matched rows' difference had a bias of 0.26 standard errors, and the adjusted one 0.04. We suspected the lasso's score. But greedy matching on the true model left an imbalance of 0.24 too:
where controls run short, the last matches all lie on one side, and in that world confounding opposes the effect. Only adjusting would remove it, and the estimate would then not be MatchIt's. So the interval moves, and the estimate does not.

## A site's own score

Where ward 3 is the sickest at one hospital and the mildest at another, the shared score knows nothing of wards, and [half of the confounding stayed](bugs/matching-misses-own-wards.md). The site's own fit knows, but one patient moves it, and matching is not continuous in the scores.

| Way | Why not |
|---|---|
| Let the analyst or the hospital declare a column as its own | It is a new option, and those who do not know of the fault would not use it. It also misses a rule on a number |
| Refuse when the site's score disagrees | The data are sound |
| Round each own term to a grid | By calculation, one patient then moves about 20 rows across a step, or on rare draws a whole ward |
| **Use the own score only where it differs, with a secret blur and order** | Chosen |

The test is the standard deviation of the own terms about their line on the shared score. It was at most 0.049, 0.085 and 0.027 in three ordinary worlds, with 12, 66 and 4 sites, and 0.6 to 0.85 with wards. The threshold is 0.15 to 0.225, by the site's dice.
So ordinary studies keep the proved bound. Past the threshold, the blur and the order are keyed on the site's secret and its exact scores. Two tables that differ by a patient then get independent draws, whose means differ as a weighted study's sums do.
**That is an argument, and not a proof.** The blur has a deviation of 0.04.
At a site of 3,000 with wards, three patients were each removed under 40 secrets. The mean of the sealed sums moved by 0.7 to 1.3 mu squared with 1:1, and 0.5 to 0.7 with ten strata, against charges of 2.0 and 1.6. That counts the redrawn matching as noise, entry by entry.

| Sites, rows at each | Weighting | 10 strata | 1:1 |
|---|--:|--:|--:|
| 3 of 3,000 | -0.012 | 0.020 | -0.004 |
| The same, with wards as numbers | -0.011 | -0.002 | -0.001 |
| 3 of 20,000 | -0.003 | 0.004 | -0.004 |
| 12 of 700 | -0.013 | -0.016 | -0.012 |

Each is one draw, with a true effect of 0. Unadjusted it is 0.075. One of the ten strata straddles the two kinds of ward, which leaves about 0.007.

## Strata that lack an arm

The outcome's model filled them in, and [the variance took its predictions as known](bugs/small-strata-narrow-the-interval.md). Merging such a stratum with its neighbour is usual, but it coarsens the strata where treatment is rarest, cannot help a site with no treated patient,
and lets one patient double another's weight. We instead divide each weight by the chance that the stratum has that arm, from the site's fitted chances. Each arm's weights then add up to the population in expectation, so the usual variance holds.

On the same 40 draws, widths against the pooled analysis went from 0.956 to 0.952 in `strata-stay`, and from 1.146 to 1.173 in `strata-small`, whose error fell from 1.08 to 0.96. It costs strata one more pass of the site's predictions.

## Open

- A category with very many levels has rates that each site works out, through which one patient moves others' scores.
- Without `patient_id`, the order of matching is a hash of the whole row, so changing an outcome moves that patient in the order.
