# Campaigns that the budget did not see

This amends [the budget](privacy-budget.md) and [derived columns](derived-columns.md). The campaigns are in `tests/site/access/test_budget.py`: up to 200 studies
at 1,000 rows, each at its greatest cost.

| Campaign | Held after, before | And after |
|---|--:|--:|
| Two subgroups, one patient apart | 39 | 15 |
| The same, beside 18 empty or whole-cohort ones | Never | 16 |
| Ten copies of each; or padded differently in the other arm | Never | 15 |
| One subgroup a study, with and without the patient | 79 | 15 |
| `died = 7 OR (n = 17 AND died)`, and three other spellings | Never | 4 |
| The outcome `died` in the cohort `NOT died OR n = 17` | Never | 5 |
| An outcome, and the same with one patient reversed, by a condition or a formula | Never | 4 |
| An outcome, and the same with another threshold for one patient | Never | 17 |

The other 15 campaigns of that file are held where they were.

## Subgroups

The budget divided the subgroups' share among those declared, and the noise divided it among those released. Counting them again from the table would be a second copy of
the release rule, and would miss a subgroup withheld for a miscoded column. So `effects.free_subgroups` reports those that got no noise, by the function that hands the noise
out, and the ledger's question leaves them out. The ledger's format is the same. The study being judged has no summary yet, which is the 16 against 15.

Setting the charge beside the real noise showed three more faults. Copies of a subgroup were merged at the share of one, though each has its own draw. Both arms were pooled,
though each has its own sum. And the noise hides a departure from half of the headline, which a patient moves by twice as much on changing sides as on joining the cohort. So a
subgroup's sum is coded +1 inside and -1 outside. Two subgroups were let through at a squared z-score of about 9. A test compares the charge with a real summary's noise.

Covariates have no such fault: Table 1's noise grows with each declared one, even a constant. The criteria's share is not divided.

## Uneven sums

The regression knew only who can move a sum. Options:

| Option | Why not, or why |
|---|---|
| A test hides only those whom real values move | `age >= 18 AND hiv = 0` at an adults' hospital would hide nobody and be held |
| Each mention of the column is a sum of its own | Two never-true tests on overlapping groups leave no linear way to the patient |
| The worst of one regression for each pair of values | Two near values move one or two patients of an ordinary `a - b >= 0.3`, which would be held |
| **A second regression, with each patient's each tried value as an unknown, signed** | Chosen. A never-true test moves nobody, so it neither hides nor exposes |

The first three were rejected by reasoning. The larger of the two regressions counts, so the second can only hold sooner. It runs only where a column is read in more than one
place of a sum, counting its cohort, or through a formula.

**A wrong guess:** I took one unknown out of the covariance, as the first regression does. A patient's other tried values then hid them, and one campaign ran to 49 studies
instead of 17. All of a patient's unknowns go out together.

## What it costs

No study of three ordinary weeks is held at 40 sites (`privacy.programmes week`), which takes 0.006 to 0.105 CPU seconds a study, against 0.006 to 0.108. The second regression
is paid for by evaluating each reader once for a block, and keeping four blocks between passes. In three alternating runs of 60 studies, on a busy machine:

| CPU ms a study | Before | After |
|---|--:|--:|
| Conditions and subgroups, 1,000 rows | 6 to 8 | 9 to 10 |
| The same, 45,000 rows | 19 to 32 | 24 to 36 |
| Formulas, 1,000 rows | 20 to 35 | 25 to 34 |
| The same, 45,000 rows | 65 to 99 | 61 to 85 |

One look at a column of 3M rows behind four formulas takes a quarter longer, and 92 MB against 13.

Series of 10 to 30, half of whose cohorts lack one patient, reach at most 3.4 of the budget of 4, as before. One whose outcome reads a column that its cohorts and a subgroup
also read reaches 5.8, against 5.0, and is held either way. What still passes is in the [threat model](../docs/threat-model.md#what-is-not-protected).
