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

- **The score is the shared model's alone.** A site's own terms would let one patient move every score there.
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

## Open

- A category with very many levels has rates that each site works out, through which one patient moves others' scores.
- Without `patient_id`, the order of matching is a hash of the whole row, so changing an outcome moves that patient in the order.
