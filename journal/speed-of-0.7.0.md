# Release 0.7.0 beside 0.6.0 and the first version

Each comparison had 32 virtual cores of an AMD EPYC to itself, and the two commits took turns, three times each. Runs are in their order. Other tenants shared the host, and in some runs the cores waited for it, so a run can be a third slower than its twin.
[Where the time goes](where-the-time-goes.md) has the runs on separate machines.

## The released source, `06fb1c3d`, and 0.6.0

| | 0.6.0 | 0.7.0 | Ratio of medians |
|---|---|---|--:|
| Seconds that the cores waited for the host, in all | 447, 20, 6 | 100, 8, 1 | |
| The README's study, s | 9.4, 10.9, 9.4 | 6.8, 7.9, 7.5 | 0.80 |
| The burst, s | 112.6, 81.6, 85.5 | 89.4, 82.7, 74.6 | 0.97 |
| The burst, core-s | 1,966, 1,589, 1,599 | 1,754, 1,618, 1,474 | 1.01 |
| A cold OMOP site of 1M, s | 24.5, 21.0, 21.6 | 15.7, 14.7, 14.2 | 0.68 |
| The same, core-s | 49.7, 43.5, 45.2 | 26.4, 25.3, 23.9 | 0.56 |
| The script beside each, s | 6.8, 6.2, 6.0 | 5.2, 5.1, 4.7 | 0.82 |
| A new pair at that site, s | 18.3, 16.8, 14.8 | 11.2, 10.1, 9.1 | 0.60 |
| The same, core-s | 27.2, 25.3, 22.6 | 12.2, 11.0, 9.8 | 0.43 |
| A flat site of 8M on one thread, core-s | 59.3, 54.6, 46.9 | 36.8, 38.6, 30.0 | 0.67 |
| The same on four threads, s | 37.6, 34.4, 30.1 | 20.6, 19.6, 15.1 | 0.57 |

The script was quicker beside 0.7.0 in every turn, and we did not find out why. If the machine was simply quicker then, part of the cold site's gain is not ours.

The burst's and the cold site's answers were checked against their truths. The pairs' and the flat site's were not, and the flat site's last summary had one digest in all runs of a release.
In 0.6.0, `site_rounds` crashes on its last line, so that line was removed, and its total was made to count every round, as today's does. The pairs ran beside the flat site, on other cores.

## Earlier runs, on `f10aeac9`

| | 0.6.0 | `f10aeac9` |
|---|---|---|
| The README's study, s | 10.0, 8.8, 9.4 | 6.5, 6.0, 6.2 |
| A cold OMOP site, seed 977, s | 31.1, 33.4, 30.9 | 20.7, 17.5, 18.5 |
| The burst, seed 1412, s | 80.4, 99.3, 91.4 | 87.9, 96.5, 85.7 |
| The burst, core-s | 1,578, 1,857, 1,686 | 1,706, 1,860, 1,629 |
| A new pair, seed 1977, core-s | 29.5, 28.6, 29.2 | 11.7, 12.9, 11.1 |
| A flat site of 8M on one thread, core-s | Crashed | 31.1, 32.0, 31.0 |

The script took 10.2 to 11.1 s on seed 977.

## The first version, `634c8c0`

It cannot read OMOP tables. Each commit made its own tables from seed 1412, and the true effects were equal. The later commit is `811a470a`, a little before the release.

| | `634c8c0` | `811a470a` |
|---|---|---|
| Seconds that the cores waited for the host | 695, 126, 1 | 322, 1, 12 |
| The burst, s | 311.5, 273.8, 216.0 | 101.0, 75.3, 88.3 |
| The burst's intervals that held the truth, of 16 | 16, 16, 16 | 15, 16, 16 |
| The demo's 120,000 rows on three coordinators, s | 5.7, 5.8, 5.1 | 6.9, 5.1, 5.8 |
| One cold site of 8M rows with 4,000 features, on two cores, s | 43.6, 42.3, 31.9 | 95.4, 67.4, 74.4 |

**The cold large site takes 1.8 times as long as in the first version,** which had no privacy noise, sealing or shared models.

## Not measured again

Before sites kept a store, a whole study at an OMOP site of 8M patients took 127 s and 1.6 GiB for a cohort of 403,000. For one of 1,921,000 it took 270 s, 1.8 GiB and 5 GB of disk. Those were single runs on four shared cores.

## What stands in the way

**The burst gained nothing, and we had expected a fifth.** [Its sites' rounds in one process](fused-rows.md) had fallen to 0.81 of 0.6.0's, but they are under half of a study's 100 core-seconds on real nodes.
A sampled profile of 6 sites and 8 studies, on a crowded machine, found no hot spot. Sites' answers had about a third of the samples, the coordinators' loops 14%, imports in spawned processes 9% and the budget's check 5%. No kernel had over 1.5%.

**A new OMOP pair keeps about one core busy:** 11 core-seconds take 10 s on four cores. Its rounds follow each other, and a cohort of 40,000 is [too small to gain from threads](fused-rows.md#threads).

**At a large flat site, Score is four fifths of the cost.** Four threads make it 2.2 times as quick, for a third more core-seconds.
