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
- **The figures are not adjusted by regression.** Adjusting is more precise, but would not equal MatchIt's. The outcome's model gives the variance, and a one-sided allowance for the imbalance that is left.
- **The variance is not clustered by pair,** since one patient can change every pair.
- **A page of a large site is chosen by a patient's key,** so that nobody can push another into the next.
- **A high ratio is lowered in a small cohort.** The count of controls has the ratio times the usual noise, and at 100 that closed the totals of a study of 1,400.

## Against R

`python -m benchmarks.accuracy.designs.matchit` gives MatchIt 4.7.2 and `coxph` the same score and order, with no noise. In 9 runs no weight differed. Hazard ratios were within 0.0002 without censoring, and within 0.0022 with it, since fedeffect groups time and weights for censoring.

At one site, the Score round of 1:4 matching held at most 123 MB with a million rows, and 132 MB with three million.

## Open

- Five strata leave bias. The textbook interval then covers as little as 68%, and ours is over 1.15 times as wide, to cover.
- A category with very many levels has rates that each site works out, through which one patient moves others' scores.
- Without `patient_id`, the order of matching is a hash of the whole row, so changing an outcome moves that patient in the order.
