# Limits by rehearsal

## The problem

[Making room for frequent patients' rows](frequent-patients.md) cured a bias, and made intervals two to twenty times as wide (P39). Each sum's noise was set by a formula for what such a patient *could* add. A first repair measured her outcomes' distance from the cohort's mean, which is not what any sum adds up either.

## The options

| Option | Verdict |
|---|---|
| A limit that grows as the root of her rows | Not built. It is right only where frequent patients are like the rest, and otherwise cuts them as 0.5.0 did |
| Send what the limit cut, and put it in the interval | Not built. It is a sum over one to three patients |
| Centre each subgroup on its own mean | Not built. It leaves the level that a patient has in both arms |
| **Score the cohort once for nothing, and count how many patients add how much to each sum** | Chosen |

The rehearsal runs the very code of Score, so it cannot measure the wrong thing. It has seven kinds of sum for each outcome and population, and ten limits that double from the usual one. A patient who reaches a limit counts as 1, and any other as the fourth power of her share of it. The limit is set where the count is 4. By arithmetic, its noise is then under a fifth of the sampling error that those patients bring.

Four more things were needed.

| Without it | With it |
|---|---|
| A patient's level is in both arms' sums, whose noise does not cancel | The difference has sums of its own, if those need under 0.77 of the noise |
| The noise on the count of rows multiplied a large effect. A subgroup was 2.6 times as wide as with no noise | Effects are centred on the rehearsal's rough one, and a large one is rehearsed again: 1.2 times |
| Curves were two to four times as wide | Their sums have a measured limit too: 1.0 to 1.2 times |
| With no outcome model, an arm with three frequent patients would cut them while the other kept thirty | A patient who is never in an arm is measured as if she were |

A wrong turn: at first a timed outcome's counts for its hazards overwrote those for its risks, and an arm's risk covered 2 times in 8.

## Results

Three sites have 8,000 patients each. Visits follow a power law, up to 300, unless a row says otherwise. Each cell is the mean width over 0.5.0's, in 8 draws, from before the last change below. A star marks where 0.5.0 was over one pooled standard error off on average, and this version under half of one.

| World | Headline | Subgroup | Secondary | Risk or hazard ratio | A site | A profile |
|---|--:|--:|--:|--:|--:|--:|
| Binary, all alike | 0.98 | 0.89 | 0.99 | 0.96 | 0.99 | 0.89 |
| The frequent are sicker | 1.04 | 1.03 | 1.09* | 0.98* | 1.11 | 0.84 |
| Continuous, with a subgroup far from the mean | 0.98 | 0.81 | | | 0.98 | 0.69 |
| The same, sicker, and a large effect | 0.94 | 0.87 | | | 1.04 | 0.77 |
| Timed | 0.99 | 1.02 | 1.10 | 1.03 | 0.93 | 0.77 |
| Log-normal visits | 0.86 | 0.91 | 0.96 | 0.90 | 1.08 | 0.88 |
| 150 have 60 rows, and are harmed | 1.20* | 1.31* | 1.51* | 1.27* | 1.41* | 1.21* |

Twenty other shapes of study had 4 draws each, among them clusters, missing outcomes, trimming and unsealed sites. Most were within a tenth of 0.5.0. They led to three more changes.

| Found | Change |
|---|---|
| A site with one row a patient was 1.4 to 2 times as wide | It says so, and gets the least limits: 0.6 to 1.0 |
| A rare outcome's subgroups were twice as wide, since the guessed variance took a patient's rows to move together | The guess takes at most two usual weights: 1.0 |
| With 30 rows for nearly everyone, all was 1.7 times as wide | The usual patient has at most 20 rows again, as in 0.5.0: 0.8 to 0.9. One with more rows is charged to the budget as if she had 20 |

## What is left

- Where patients have lasting differences that no covariate explains, and keep their treatment, intervals are three times as wide as 0.5.0's, which covered. That is the sampling error of a mean over rows, and it is no less with the noise off.
- Sites that stop short, and proxies, were 1.4 and 1.15 times as wide. We did not separate that from other changes since 0.5.0.
- A few patients are still cut: see [W62](bugs/a-handful-of-frequent-patients.md).
- One study in 120 set a sound site apart, where 0.5.0 set none.

## What it costs

- One more pass over the cohort, or two, where the old second Census needed no models. Each further outcome is summed over all rows. Studies with no frequent patients keep their bytes.
- The counts have noise of 1.5 patients. They tell next to nothing of a patient who is well within the usual limit. Of one who is beyond it they tell up to 0.44 for each limit and kind of sum, to a coordinator who knows all else. The request shows about how much the fourth most frequent patient adds.
