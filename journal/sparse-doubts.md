# The history's score is an estimate

[Small studies are now fitted differently](small-omop-studies.md), and have one allowance for every outcome.

It is overfitted, it misses some confounding, and a corrupt site could spoil it. *Confounding bias* here is the log of the ratio of the weighted arms' mean true risks, which has no outcome's chance in it.
The worlds are those of `benchmarks/accuracy/omop`, on seeds under 100.

## Overfitting

The histogram of overlap had nearly four times too many patients above 0.95. The score is fitted on the rows that it scores, and the dense learner then raises its slope.

**Cross-fitting removes the overfitting, and much of the adjustment with it.** In a pooled stand-in, on six draws of 4,000 patients from [the first worlds](sparse-covariates.md#the-worlds):

| The score | Confounding bias | In standard errors | Standard error, over that with no score |
|---|---|---|---|
| None | 0.370 | 2.95 | 1 |
| On its own rows | 0.130 | 0.81 | 1.31 |
| Cross-fitted in five folds | 0.235 | 1.71 | 1.10 |

A cross-fitted score holds only the part of a code's effect that can be told from chance. A fit to the same rows balances a code whether or not its imbalance is chance. So the weights stay as they were.
(The stand-in's lasso diverged in the other worlds, where noise on duplicate columns passed the penalty. Ridge and elastic nets lay near one curve of bias against width in all of them, so the lasso stays too.)

**Only the description changes.** By Stein's lemma, chance alone gives a lasso's score a slope of its number of coefficients over its chi-squared. The coordinator knows both. So a site can scale what the score adds to the log odds down to the
variance that is not chance's, with no fold and no round. The histogram, equipoise and the tails use that propensity.

| Patients under 0.05 or over 0.95, and under 0.1 or over 0.9 | Draws | As fitted | As reported | Truly |
|---|---|---|---|---|
| 4 sites | 20 | 14, 85 | 4, 32 | 12, 99 |
| 8 sites | 10 | 533, 1,919 | 153, 749 | 72, 691 |
| 40 sites | 4 | 1,051, 3,951 | 389, 1,893 | 186, 1,751 |
| 200 sites | 4 | 1,035, 4,024 | 338, 1,831 | 214, 1,932 |

The furthest tail is still about twice the truth, perhaps because this world bends its log odds inwards. A small cohort's tails are understated.

**`trim` at first used the overfitted propensity,** since the correction needed a second prediction without the score, which the balancing rounds did not make. But the correction is nearly a line: it takes 0.5 to 0.7 of the
optimism off the score's slope. It is now 0.65 of it, one number in the learner's problem, and trimming, balancing and the histogram all use it. With `trim = [0.1, 0.9]`, on new seeds:

| World | Draws | Patients trimmed before | Now | Truly out of range | Null outcomes covered, before and now |
|---|---|---|---|---|---|
| 4 sites | 16 | 74 | 18 | 85 | 95.5%, 96.0% |
| 8 sites | 8 | 2,089 | 672 | 649 | 94.6%, 94.8% |

## What a small cohort cannot learn

With 4,000 patients, half of the outside world's codes are too rare to be listed, and the rest are shrunk. The rule for bias saw none of it, since the score is one strong term.
Before the other changes, the bias that was left, over what the score removed, was:

| World | About 4,000 patients | 24,000 to 32,000 |
|---|---|---|
| Outside | 0.37 | 0.03 |
| Synthetic | 1.2, of a small bias | 0.09 |
| The first worlds, with the stand-in | 0.54 | |

So a share of the score's own move now counts as that of weak terms. I first let the share fall as 400 over the information, Σ e (1 - e). That widened the outside world's intervals by 7% at 24,000 patients, where
no bias was left. It now falls with the square, from 0.6 at an information of 710. A cap of 1 doubled the width at 1,500 patients whose codes were all common.

With the first rule, which is about the same at this size, the small outside world's main difference covered in 45 of 50 draws against 40, for 11% more width. The rule was fitted to three worlds, and is blind to how rare
a cohort's codes are. It covers only the main outcome, since no other has a model.

### Secondary outcomes

They had no allowance, and the benchmark hid that, since most of its outcomes are too rare to show a bias. The *harsh* world is that of `tests/learner/sparse/test_studies.py`, where 200 codes all confound the secondary outcome, and
here none confounds the main one. Each cell has the coverage of hazard ratios in percent, and then their width over that with no allowance. The first two worlds count outcomes with over 150 events.

| The allowance | 4 sites, 309 outcomes | Small outside, 160 | Harsh, 60 draws of 4,000 | Of 1,500 | Of 700 |
|---|---|---|---|---|---|
| None | 94 | 94 | 92 | 78 | 33 |
| The main outcome's, as a share of the risk | 94, 1.02 | 98, 1.14 | 92, 1.01 | 78, 1.05 | 37, 1.04 |
| Up to 0.6 of the move that weighting made to this outcome, beyond the noise | 96, 1.06 | 98, 1.35 | 98, 1.69 | 92, 1.50 | 45, 1.05 |
| Up to 0.3 of it, noise and all | 95, 1.03 | 96, 1.16 | 98, 1.30 | 87, 1.21 | 42, 1.04 |
| **The same, rising to all of it as the information falls below 710** | 95, 1.03 | 96, 1.16 | 98, 1.30 | 92, 1.55 | 67, 1.21 |

The move needs no new sum, since crude and weighted events are both sent already. It includes what age and the hospital explain, which is learned in full, so the allowance errs wide where those dominate. At 24,000 patients or more it widens
intervals by under 1%. On 100 new draws each, with both outcomes confounded, the secondary difference covered 95 times at 1,500 patients and 71 at 700.
That trial showed the main outcome's own rule covering only 89 and 45 times. So where the share passes 0.6 the main outcome takes this allowance too, and covers 91 and 75 times.

### The penalty starved small cohorts

A cohort of 700 still undercovered, and I blamed the floor: a code needs 51 patients to be listed. That guess was wrong. In the harsh world 126 of the 200 codes were listed, but only 29 got a coefficient.
The lasso's budget follows the score's chi-squared, which a heavy penalty keeps small, so the fit stayed near its least budget of one chance column for 100 rows. These are the main outcome's risk differences, on 20 to 32 tuning seeds.

| Chance columns for each row | Bias: harsh, 700 | Bias: outside, about 2,000 | Width at 700 with no confounding |
|---|--:|--:|--:|
| By the signal, from 1/100 | 0.104 | 0.026 | 0.197 |
| **1/16** | 0.062 | 0.020 | 0.208 |
| 1/6, with a least penalty of 1 | 0.022 | 0.013 | 0.227 |

The last row is the most accurate, but it shows nearly every column's coefficient, and the privacy budget counts on the lasso's zeros. A sixteenth was already the most that any study could get.
So the least budget is now that up to 2,400 rows, and falls to 1/100 at 6,000. Larger cohorts are fitted as before.

The outside world of 2,000 then covered 86% over 168 draws. So the main outcome's share of the score's move now goes on rising below an information of 710, from 0.6 to 1. Worked out on the same draws, that covers 90%.
It adds 12% to the width there, 4 to 5% with no confounding, and 23% in the harsh world of 1,500, which did not need it. One rule for all outcomes, on the move of weighting, did about as well,
but would widen the main interval wherever age confounds strongly.

Both changes together, on 60 draws from seed 2000. Cells have the coverage in percent of the main and the secondary differences, and then the main interval's width. "Before" is on other seeds.

| World | Before | Draws | Now |
|---|---|--:|---|
| Harsh, 700 | 83, 82; 0.30 | 92 | 98, 98; 0.43 |
| Harsh, 1,500 | 94, 100; 0.21 | 32 | 100, 100; 0.26 |
| Outside, about 700 at six sites | 91, 93; 0.138 | 32 | 93, 97; 0.150 |
| Outside, about 2,000 | 67, 94; 0.066 | 92 | 90, 97; 0.077 |
| No confounding, 700 | 97, 97; 0.196 | 92 | 100, 97; 0.214 |
| No confounding, 1,500 | 94, 94; 0.122 | 32 | 97, 95; 0.131 |

The confounded worlds keep a bias of 1.1 to 1.6 standard errors. The outside world's codes are rarer, so there the floor probably is the cause.

## Rows that the fit never reads

They are as if cross-fitted, and so keep more confounding. With each site held to 2,500 rows, the outside world's bias rose from -0.002 to 0.078 ± 0.004 (seeds 100 to 109).
That may be why a lone site of 480,000 patients covered only 70 of 79 secondary outcomes, when a site read 250,000 rows. It now reads 500,000. That study was not run again, and a larger site still has the fault.

## A corrupt site

All sites formed one batch, since each total has noise on every column. A large site with swapped arms then cancels the others' gradient, and nothing in the total shows it.

Only the first step is now opened by groups. Its noise is averaged with nine later steps'. A group whose gradient opposes most others' is left out of the fit.
In any round, a total that no patients could give makes the round be asked again by groups, and the impossible ones are left out. Sound networks get no further round.

| The largest site has its arms swapped | Confounding bias at the other sites, in two draws | With the comparison |
|---|---|---|
| Outside world, where it has half of the rows | 0.237, 0.192 | -0.003, 0.039 |
| 8 sites, where it has a third | 0.069, 0.025 | 0.024, 0.025 |

It takes three groups. Sums that are false but possible, and do not oppose the others in the first step, still pass. Sound sites in a batch with a corrupt one get a score that was not fitted to them.
In those four draws the Score round did not mark the swapped site as discordant, but [it did lie apart](swapped-omop-sites.md).

## Eunomia

The default windows gave 1.32, where OHDSI has 1.13. [The manual's table](../docs/omop.md#covariates) shows that a pooled lasso agrees with us in each setting. Day 0's records take the ratio to 1.24, and the population to 1.10 to 1.12.
Celecoxib doubles the risk after a peptic ulcer and lowers it otherwise, so the population matters: exact weights for ulcer give 1.18 in everyone, 1.29 in the treated and 1.01 in the overlap.
The noise has a standard deviation of 0.02 to 0.04. A test that held one draw for everyone within 0.1 of 1.13 was therefore comparing different things.

## Wide flat tables stay with the dense learner

`paths/wide_tables_by_sparse_stage.py` fits 1,000 flags both ways. Biases are in standard errors.

| | Dense | Sparse |
|---|---|---|
| Bias at 5,000 rows, in four draws | 0.81 to 1.08 | 0.08 to 0.28 |
| Bias at 30,000 rows, in four draws | 0.03 to 0.44 | -0.18 to -0.38 |
| Standard error for a continuous outcome that other flags predict, in two draws | 1 | 1.26, 1.27 |
| Core-seconds at 30,000 rows | 9 to 11 | 0.9 to 1.2 |

The sparse path is ten times quicker, and less biased in a small study, where the dense learner's allowance (1.4 to 1.5) covers its bias. But it takes twelve more rounds, and the flags leave the outcome's model, which misses the aim of 1.15 times
the pooled width. A better design would use the sparse stage only to choose which flags are dense, by the outcome as well as the treatment. It is not built.
