# What the fixes to 0.7.0 cost

This compares release 0.7.0 (`580c09c1`) with `20ebfc1d`, which has most of the first fixes to it. The limits were 10% more time, and ordinary intervals 3% wider.
**No time is over its limit, and no median width. The mean ratio of widths is over it for the secondary outcomes of a small OMOP study.**

## Time

The two commits took turns, three times each, on 32 otherwise idle virtual cores of an AMD EPYC. Each made its own data. Runs are in their order.

| | 0.7.0 | `20ebfc1d` | Ratio of medians |
|---|---|---|--:|
| Seconds that the cores waited for the host, in all | 23, 6, 4 | 6, 2, 4 | |
| The README's study, s | 7.1, 6.7, 7.1 | 7.6, 6.5, 6.6 | 0.94 |
| The same, core-s | 26.4, 25.3, 25.5 | 22.1, 19.0, 20.3 | 0.80 |
| A cold flat site of 4M rows on two cores, s | 67.3, 60.9, 64.9 | 64.9, 59.5, 58.5 | 0.92 |
| The same, core-s | 116, 104, 108 | 112, 104, 101 | 0.96 |
| The same, peak MiB | 439, 437, 419 | 447, 449, 366 | 1.02 |
| A burst of 8 studies of 3M rows at 40 sites, s | 52.4, 44.2, 46.5 | 43.0, 47.7, 44.1 | 0.95 |
| Its core-s, with starting the network and auditing | 1,003, 815, 818 | 872, 847, 807 | 1.04 |
| Its sites' core-s a study | 89.8, 75.4, 75.3 | 75.0, 80.7, 74.8 | 0.99 |
| Its coordinators' core-s a study | 11.0, 9.7, 10.1 | 9.7, 9.5, 9.4 | 0.94 |
| Its sites' peak MiB | 895, 883, 881 | 898, 908, 789 | 1.02 |
| Its coordinators' peak MiB | 769, 755, 688 | 729, 891, 734 | 0.97 |

The ranges of the three elapsed times overlap, so we claim no gain. Core-seconds are the shell's, which miss any process that nobody waited for. We did not trace their fall in the README's study.

```sh
fedeffect synth omop --out h --scale 0.5 --seed 6173                                # not timed
python -m benchmarks.speed.large_site large --rows 4000000 --seed 6173 --tool none  # not timed
python -m benchmarks.speed tables burst --scale 0.05 --data-seed 6173               # not timed
python -m benchmarks.speed burst burst --scale 0.05 --studies 8 --data-seed 6173 --seed 6173
python -m benchmarks.speed.large_site large --rows 4000000 --seed 6173 --features 0
fedeffect run study.toml --sites h --report report.html --json   # the README's file, after one untimed run
```

## The answers

| | 0.7.0 | `20ebfc1d` | Truth |
|---|---|---|---|
| The README's risk difference | -0.0088 (-0.0192 to 0.0013) | -0.0100 (-0.0223 to 0.0013) | -0.0170 |
| Its hazard ratio | 0.877 (0.753 to 1.023) | 0.842 (0.708 to 0.988) | 0.795 |
| The large site, in every run | -0.03546 (-0.03799 to -0.03413) | -0.03541 (-0.03800 to -0.03409) | -0.03650 |
| The burst's intervals that held the truth, of 8 | 7, 8, 8 | 7, 8, 8 | |

All 48 studies of the bursts published and audited. The two misses were by 0.3 and 0.1 half-widths.
Our script misread the README study's result in the timed runs, so its answers above are from one later run on data of the same seed. Its truths are the hospitals' own, weighted by rows.

**In that run the README's risk difference has a 15% wider interval,** and the logarithm of its hazard ratio a 9% wider one. That is one draw of the noise, so we ran the same data with other values of the study's `seed`, on two cores of a busy machine.
The widening did not repeat, and every interval held the truth.

| `seed` | The difference's width: 0.7.0 | `20ebfc1d` | The log hazard ratio's: 0.7.0 | `20ebfc1d` |
|---|--:|--:|--:|--:|
| 1 | 0.0212 | 0.0217 | 0.308 | 0.312 |
| 2 | 0.0218 | 0.0214 | 0.316 | 0.301 |
| 3 | 0.0213 | 0.0209 | 0.293 | 0.308 |
| 4 | 0.0219 | 0.0208 | 0.311 | 0.302 |

## Widths and coverage

Both commits ran these with `S` at 617400, 617500 and 617600. The first names each of the ten ordinary worlds of 4,500 rows at 30 sites. The second has about 4,000 patients at four OMOP sites, and 80 outcomes.

```sh
python -m benchmarks.accuracy small --world NAME-small ... --side product --draws 6 --first-seed S
python -m benchmarks.accuracy.omop 4 --draws 12 --first-seed S --cache FOLDER
```

We paired the stored intervals by draw and figure, and divided the new width by the old. Hazard ratios are on the log scale. The standard errors treat intervals as independent, so they are too small where one study gives many.

| Figure | Intervals | Covered: 0.7.0 | `20ebfc1d` | Median ratio | Mean ratio | The mean after one and two thirds of the draws |
|---|--:|--:|--:|--:|--:|---|
| Flat: the effect | 180 | 171 | 173 | 0.994 | 1.005 ± 0.009 | 1.004, 1.001 |
| Flat: subgroups | 540 | 525 | 526 | 1.001 | 1.009 ± 0.005 | 1.000, 1.009 |
| OMOP, main: difference | 36 | 32 | 32 | 1.003 | 0.993 ± 0.013 | 0.992, 0.990 |
| Hazard ratio | 36 | 32 | 32 | 0.983 | 0.989 ± 0.013 | 0.994, 0.994 |
| Risk if treated | 36 | 33 | 32 | 1.001 | 1.003 ± 0.021 | 1.004, 0.999 |
| Risk if not | 36 | 35 | 34 | 0.999 | 1.009 ± 0.019 | 1.001, 1.010 |
| OMOP, secondary: difference | 2,844 | 2,723 | 2,722 | 0.997 | 1.023 ± 0.005 | 1.017, 1.018 |
| Hazard ratio | 2,169, then 2,142 | 2,106 | 2,076 | 1.003 | **1.039** ± 0.007 | 1.032, 1.037 |
| Risk if treated | 2,844 | 2,731 | 2,725 | 1.004 | **1.053** ± 0.007 | 1.049, 1.050 |
| Risk if not | 2,844 | 2,701 | 2,723 | 0.999 | **1.051** ± 0.007 | 1.059, 1.048 |

**The likely cause of the three means over 1.03 is the redrawn noise, but we did not show that.** These outcomes have few events, so their widths vary much with the noise, which any change to a request redraws.
The mean ratio of two such widths is over 1 even when they have the same law, and their median ratio is 1, as here. We chose that statistic badly, and kept no draws from which to take the ratio of mean widths.
If some intervals did widen, suspect `ca14849b`, which lets a further outcome allow for its own lack of overlap, and then `6956cc5b`, which changed the allowance for bias.

The benchmark's own summary was kept for one figure only, a secondary outcome's risk if treated. Its error is a little higher in each third of the draws, which we did not trace.

| | 0.7.0 | `20ebfc1d` |
|---|---|---|
| Median width, over the pooled analysis's | 1.325, 1.328, 1.330 | 1.341, 1.309, 1.339 |
| Error, over the pooled analysis's | 1.210, 1.224, 1.253 | 1.301, 1.251, 1.297 |
| Bias, in its standard errors | 0.12, 0.14, 0.26 | 0.21, 0.18, 0.26 |

## Not measured

- Any commit after `20ebfc1d`. Some of those touch the scheduler, the sparse stage and further outcomes' scores.
- The sizes in [the manual](../docs/performance.md). To save time the burst had 8 studies and not 16, and the flat site 4M rows and not 8M. So these times cannot be set beside those.
- A large OMOP site, a new pair at one, loading a store, databases, and the time of studies with many outcomes on real nodes.
- Separate machines, slow links, faults, 1,000 sites and bytes sent.
- Widths in larger or harsh worlds, on treatment, with matching or a grace period, and of curves, profiles and sites' effects.
