# Screens of 30,000 estimates

The LEGEND diabetes study has 22 arms, and so 231 pairs, by 130 outcomes. The aim was to run that at 40 sites with 60M patients in an hour, on links of 100 Mbit/s, with one approval at a hospital.
**That run has not been made.** `python -m benchmarks.speed.omop ... legend` is ready for it. [Screens](screens.md) has the earlier design, which stands: each pair is a study.

## What stood in the way

| Problem | Change |
|---|---|
| The limits on arms, studies and estimates, and on one analyst's waiting studies | 32 arms, 500 studies, 100,000 estimates and 600 waiting. The pairs take turns with other analysts' studies |
| Parsing 231 pairs took 8.9 s, since each was parsed twice | Once. Queuing the whole screen takes 11 to 12 s |
| Waiting for a series fetched every figure at every poll | It asks for the states alone |
| Python fetched all the studies' results at once | Over 100 studies, each is fetched when it is first read |
| A heat map of 231 columns cannot be read | The terminal and the console show one arm's pairs at a time |
| A hospital that reviews studies was asked 231 times | One approval |

## One approval

A hospital must not approve whatever a coordinator later says is in a series. So the site fetches the series' file, shows it to the staff, and works out the questions from it by itself.
The approval covers just those questions, from that analyst. It outlasts a restart of both the coordinator and the site (`tests/end_to_end/test_screen.py`).

A study that is held for a reason that the staff were not shown, such as the budget, is still held by itself. Rejecting a series does not take back answers that were already given.
`site held --json` lists the studies, but not their series.

## Measured

A flat screen of 231 pairs by 130 outcomes, 30,030 estimates, at one site and for a trusted analyst, took about 5 minutes. Reading it, in two runs on a machine whose load was about 70:

| | Seconds |
|---|--:|
| `list` | 0.3 to 0.4 |
| `show` | 0.6 to 0.7 |
| Export as CSV, and as Parquet | 0.8 to 1.4, and 1.2 to 2.1 |
| Python's `table()` | 0.5 to 1.0 |
| The console's page | 0.4 to 1.2 |
| `show --json`, and the report (one run) | 2.5, and 6.6 |

The OMOP case was run only in part, at 3 sites and 3% of the size. In its first 12 studies, all audited, 95.5% of the differences' intervals and 97.5% of the hazard ratios' held the truth.
Another analyst's study was published in 33 to 54 s meanwhile.

## What is left

Pairs share a site's reading of each drug's patients, and no fit: each has its own cohort, so its own models and noise.
We estimate 5 MB from a site for each pair, or 45 GB in all before compression. Three coordinators on 100 Mbit/s need about 25 minutes to take that in, so the hour leaves little room for anything that does not overlap with it.
