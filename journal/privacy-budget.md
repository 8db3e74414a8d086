# Holding a campaign, but never an ordinary week

This replaces [the differencing check](differencing.md). `python -m benchmarks.privacy.programmes` gives the figures.
[A series](series.md#the-budget) later let its variants pay with more noise, and [disguised campaigns](budget-disguises.md) changed how subgroups and conditions count.

## The problem

[Noise](noise.md) hides a patient in one study, but a new seed draws new noise, and many studies average it away. The aim was to
hold a campaign against one patient of a 1,000-row site before a guess is right in 85%, and never to hold an analyst who runs 60
ordinary studies in a week.

## A plain sum cannot do both

The prototype added up each study's mu squared, and held an analyst past 30. But its own figures put a campaign of cohorts with and
without the patient at 85% after about 33 studies. An outcome written for one person is worse: I measured 80% after four. Sixty
ordinary studies of the same site cost as much each. So no allowance lies between them, and I did not build that ledger.

## What is counted instead

What sets a campaign apart is that the other patients cancel. So the site asks what the best linear reader could learn. Let A
say who is in each sum that an analyst has had over a column, T hold the noise's variances, and s be the variance of another patient's
value. Patient i's squared z-score follows from the leverage a_i' (s A A' + T)^-1 a_i. It covers two near cohorts, subtraction in
several steps, new padding each time, a changed arm and two near subgroups, with no rule for any of them.

- **Who is in a sum** means whose value in the column can move it. For `died AND n = 17` that is one patient, whether or not they
  died, so the hold does not depend on the secret. Tests on the column are taken as unknown, which a condition can be written to defeat.
- **The ledger holds questions, not patients.** They are evaluated on the current table, so a refresh changes nothing, and the site
  stores no fingerprint of anyone.
- **Exposure is at most the plain sum,** so the table is read only when that sum, since the last look, could have filled the budget.
  Answers that cost under 2% of it are not entered. I first looked at all columns at once, which took 1.3 s at 45,000 rows.

Unlike the differencing check, this changes no answer, so its mistakes cost only a wait.

## Mistakes that ordinary work found

| Version | Held |
|---|---|
| Every group of every study, at its whole cost | 442 of 7,200 studies and sites, in three ordinary weeks |
| Withheld sums and studies left out | Still `age`, at a site where two cohorts differed in one patient: 4.3 to 6.5, against 4 |
| A study counts once for each group, and who is in a group counts half | None in those weeks. But 18 sensitivity analyses by one analyst were held at 400 rows |
| A sum that needs subtracting counts 0.7 | None of 30 variants and their reruns by three analysts. By one analyst, from the 40th. But a campaign reached 85% |
| It counts 0.8 | None by three analysts, even if every study cost the most that it can. By one, from the 19th on that assumption |

The share is measured. With none, a reader of bundles was right in 77% at the hold with 1% events, and in only 62% with 20%, since new
seeds also refit the models.

## Results

| A campaign at 1,000 rows | Held after | Right | Trials |
|---|--:|--:|--:|
| An outcome for one patient | 4 | 80% | 120 |
| With and without the patient, 1% events | 11 to 22 | 78% | 200 |
| The same, 20% events | 15 to 34 | 58% | 80 |

On 40 real nodes of 400 to 160,000 rows, 30 overlapping variants were all published with every site, and again after a refresh. Their
analyst was trusted, and the holds above come from replaying the ledgers. No study of three ordinary weeks was held.

The reader uses the arm's total, its events and four subgroups. One who used every number could do better, up to the 84% that the
budget allows for a direct sum.

One analyst who runs dozens of variants of one outcome, over cohorts that differ in a single patient at some small site, is in
time held there. That is right: by then the studies tell of that patient, whatever was meant.
