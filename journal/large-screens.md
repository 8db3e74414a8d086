# Screens of 30,000 estimates

The LEGEND diabetes study has 22 arms, and so 231 pairs, by 130 outcomes. The aim was to run that at 40 sites with 60M patients in an hour, on links of 100 Mbit/s, with one approval at a hospital.
`python -m benchmarks.speed.omop ... legend` runs it. [Screens](screens.md) has the earlier design, which stands: each pair is a study.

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

## The first run at full size

It was stopped after 14 minutes, with 25 pairs published, which is about 2.1 hours for all. An hour leaves the largest hospital 15 s for each pair.

| What we saw | Change |
|---|---|
| That hospital took about 43 s to compile each pair, mostly in passes over its whole store | [The store](event-store.md) reads only a cohort's blocks |
| It used 1.5 of its 8 cores, and the last site was behind other work for 77% of the tail | Up to six tasks at once, each in a child process |
| A pair sent 237 MB, or 55 GB in all, which is 24 minutes of the shared link | [Narrower words](word-widths.md) |
| The budget's check was 11% of that hospital's samples after only eight studies | Below |

**Pairs still share no compiled rows.** We had meant to compile each arm once. But day 0, the switch, the left-out concepts and the account of records all depend on the other arm, so the rules would be written twice.
Once no pass reads the whole store, a patient is merely read 21 times, at about 40 µs each. Nor is any fit or sum per arm: each pair has its own propensity, and its outcome models share their terms with that.

### More tasks at once

A site ran two tasks, and used its one child only for cohorts of 100,000, which few pairs have. Now it runs three for every four cores, and starts children once it has spent 20 core-seconds beside other tasks.
A study goes back to the child that remembers its last round. All tables now share one allowance of memory for reusable work, where each of 231 cohorts would have had 64 MB.

**By itself this gained nothing that we could measure.** On four shared cores, with three coordinators and one site of 1M patients, a pair took 8.7 s before and 7.6 after, in one run each.
The node's own process was at 97% of a core, and the budget's check held the interpreter for 40% of that. Looking at the children's memory for each task took 9% more, so that is now done 20 times a second.

### The budget's check

It looks at 270 columns beside every earlier pair, twice a study. We ran it alone over all 231 pairs, at a site of 160,000 patients, on a busy machine (`paths/screen_budget.py`).

| Core-seconds for one pair; MiB | After 40 pairs | After 180 | After 207 |
|---|--:|--:|--:|
| Before | 1.0; 151 | 5.3; 470 | |
| Pairs share the outline of their sums, and columns their sets of entries | 0.6; 95 | | 4.2; 226 |
| Each earlier study's account is read once | | | 1.9; 228 |

The memory mattered more than the time. A site with the default 1,024 MiB works on one task alone once it holds 460. The verdicts were the same in the first 45 pairs, where we compared them.
The same run, which charged the dearest costs, had that site sit out a pair from the 170th. It went on charging such pairs, which the script no longer does, so it cannot say how many would be lost.

After these, 39 pairs at that one site were all audited, and 95.7% of 5,230 differences covered. Another analyst's two studies took 21 and 28 s meanwhile.

### All 231 pairs, at one site

This was one run on real nodes, with a site of 160,000 patients and the default policy, on four cores of a machine whose load was over 100. So its 30 minutes say little.

| | |
|---|---|
| Published and audited | 203 pairs, with no approval asked |
| Lost because the site sat out | **28**, from the 126th on. Each had one of the same two small arms. In a network the pair would publish without that site, if its rule allowed |
| Covering | 97.4% of 26,550 differences, and 98.7% of 11,375 hazard ratios |
| Another analyst's two studies | 19 and 22 s |
| The site's core-seconds for a pair | About 6 at first, and 13 near the end, when the budget's check was 45% of its samples |
| Its memory | 640 MiB at most. From about the 180th pair it held more than the 460 MiB below which it starts a second task |

## What is left

The node's process is the limit at a large hospital. A third of its time is the budget, and most of that is the search for structural zeros in each outcome of a new cohort.
A tiny site pays about 1.6 core-seconds a study for 80 outcomes, whatever its rows. That is thousands of short NumPy calls, and no function has a tenth of it.
Keeping the JSON of the fields that a study repeats saved about 2 ms of a flat round's 40, and was dropped.
