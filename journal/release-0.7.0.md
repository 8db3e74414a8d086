# What release 0.7.0 met and missed

Its goal was that a hospital's own questions get the right answer on time, whoever is slow, from a simpler system. It runs far more of those questions, and an OMOP study no longer waits long for slow sites.
**It is not simpler by size, misses most goals for speed, and [some wrong answers remain](../docs/known-issues.md).** The links have the methods.

## Right answers

| Goal | Result |
|---|---|
| The [outside cases](outside-cases-of-0.7.0.md) of known faults pass on three seeds, with controls | 41 of 42. Rotterdam's balance fails, partly because studies now take fewer rounds. Thirteen cases in all need a changed step |
| Every kind of figure [covers 93%](../docs/accuracy.md#against-the-goals) | Met for 29 kinds in ordinary worlds. Missed for profiles of jagged effects, a few far values, and very small OMOP studies |
| Widths within 1.15 of pooled rows | Missed: 1.10 to 1.44 for OMOP, and 1.09, 1.19 and 2.74 with real covariates |
| The README's and Eunomia's widths within 5% of 0.6.0's | Met: 1%, and 2 to 4% |
| Cohorts are 0.6.0's on clean tables | Met for 29 designs |
| The promises hold under faults | [The check](release-check-of-0.7.0.md) found envelopes that were kept too long, which is fixed |

## Hospitals' own questions

| Goal | Result |
|---|---|
| The question of stays covers 93% | Met: 101 of 104 |
| Each design covers 93%, within 1.15 of pooled | Missed: three of 11 covered 92 of 100. Proxies are 1.18 times as wide, and small matched studies up to 1.24 |
| 90% of the Phenotype Library, and the rest refused | Met: 1,089 of 1,100 |
| 12 of 20 protocols run as written | Met, by model-labelled readings |
| 20 definitions cost at most twice a plain study | Met at 1.07 to 1.64, and up to 2.08 for hard ones |
| Sequential trials | Not built |

## On time

The runs on separate machines were single, and came before the last fixes. [Performance](../docs/performance.md) has the rest.

| Goal | Result |
|---|---|
| The OMOP hour: 150 s beyond the rule, and at most 4 planned again | Met on one seed: 119 s, and none. Virtual time gives about 170 s |
| The flat week: 60 s | Missed: 236 s |
| No study is held. A site sits out of at most 10% and 1% | None is held. Missed at 30 patients an arm, with 8 to 40% |
| A check of the budget in 0.5 core-s | Missed: [0.57 at a small site](the-budgets-memory.md), and seconds at a large flat one |
| Loading 1M patients in 20 core-s, and a cohort in 2 | Met; missed at 2.7 to 5.5 |
| A new pair in 8 core-s; a cold site in the script's time | Missed: [11, from 25](speed-of-0.7.0.md); about three times the script's |
| A flat site of 8M rows in 13 core-s; half the burst; the README's study in 4 s | Missed: 37, from 55; no gain; 7.5 s, from 9.4 |
| 231 pairs in an hour | Missed: 174 |
| 1,000 sites: 1,200 studies an hour, and reads in 50 ms | Missed: 450, and 233 ms |

## Simpler

| Goal | Result |
|---|---|
| No more live code than 0.6.0's 4,279 kB | Missed: 5,128 kB |
| One arbiter, one store, one judge of a site | Met |
| Streams replace the polls | In part. Sites still have HTTP polls beside their streams |
| One rule notices a rollback | Not done |
| No test is weaker | Missed: [the list](changed-tests-of-0.7.0.md) |
| [It installs, upgrades, and opens all that six releases stored](installing-0.7.0.md) | Met |
