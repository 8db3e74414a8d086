# The slowest studies of a harsh week

This supersedes the rules in [stragglers](stragglers.md), [jams](jams.md) and [week-tail](week-tail.md).

## The problem

The manual gave a p95 of 65 s beyond what the coverage rule forces. An independent week, with mixed rules, narrow cohorts and long
outages, gave 1,109 s, and 19 studies failed. Our own week had one lenient rule, broad cohorts and spells of 90 s, so it could not show any of it.

So the load generator came first (`benchmarks/speed/traffic.py` and `trouble.py`). Cohorts run from the whole table to half a percent, and
two exist at only half of the sites. 30% of studies wait for every site. 40% repeat or vary an earlier one. On average three sites are crashed
or frozen and two are 2 to 10 times slower, in spells of 30 s to half an hour, and a third of spells pick their site by its size.
On 44 machines, release 0.2.0 had a p95 of 1,385 s beyond the rule, and 17 failures. That is the same picture as the independent week's.

## What each change gains by itself

`python -m journal.paths.week --seeds 8` runs the production coordinator and site scheduler in virtual time, over 1,600 studies. Tasks have guessed
costs that add up to a study of about 5 s, and nothing is reused. Each row is today's code with one thing taken out.

| Seconds beyond the rule | p50 | p90 | p95 | p99 | Over 20 s | Failed |
|---|--:|--:|--:|--:|--:|--:|
| **Today** | 1.7 | 20 | 38 | 97 | 10.3% | 0 |
| A strict study waits for everyone in every round | 3.6 | 992 | 1,904 | 3,431 | 35.3% | 0 |
| An absent site counts at its whole table | 33 | 965 | 1,550 | 2,015 | 56.6% | 0 |
| - at a bound that is half as much again as the truth | 3.8 | 81 | 186 | 521 | 21.4% | 0 |
| A waiting study keeps its place in admission | 4.6 | 444 | 810 | 1,934 | 31.4% | 0 |
| Every online site is waited for | 3.6 | 64 | 120 | 863 | 21.6% | 0 |
| A site with no such patients counts against the shares | 1.8 | 19 | 34 | 89 | 8.4% | 9.3% |
| 0.2.0's four rules for stragglers | 1.9 | 21 | 43 | 99 | 10.2% | 0 |
| Sites are not told which studies they hold up | 1.9 | 22 | 37 | 94 | 11.1% | 0 |
| Rounds wait behind a returning site's backlog | 1.8 | 22 | 38 | 96 | 10.6% | 0 |
| All of 0.2.0's rules together, at today's costs | 158 | 1,528 | 1,940 | 3,432 | 66.2% | 9.3% |

The row on admission overstates that change: 0.2.0 did free the place of a study that waited, and only took it back when the site returned.

| Other designs | p50 | p90 | p95 | p99 | Over 20 s |
|---|--:|--:|--:|--:|--:|
| Four barriers: no gradient round | 1.7 | 19 | 38 | 98 | 9.4% |
| Two barriers: Profile and Score, as if the shared models cost nothing | 1.5 | 16 | 30 | 89 | 8.0% |
| A grace of 2 s for every study | 1.7 | 20 | 37 | 96 | 10.1% |
| Offline after 2 s, not 4 | 1.8 | 20 | 38 | 95 | 10.2% |
| Tasks cost half | 0.9 | 9 | 18 | 48 | 3.8% |
| Tasks cost twice | 6.0 | 56 | 96 | 1,956 | 25.1% |
| Tasks cost four times, about as in 0.2.0 | 34 | 203 | 613 | 2,091 | 63.9% |

Three rules carry the gain: only Score needs everyone, an absent site counts at a tight bound, and empty sites count neither way. After
those, **the tail is the cost of Score at a large site**, times a slowdown or times the backlog of a long outage. No waiting rule that we tried
moves it, and even giving up the shared models altogether takes off only a fifth. So five barriers stay, with the accuracy that they buy.
What is left above 100 s is a site that fails in the seconds between a submission and its Score, which the measure counts against us.

## Wrong guesses

- **That any bound would do.** The first bound joined one-column counts by Fréchet's inequality. We listed each study over 20 s in the model with the site
  that it had waited for, and most were waiting for a site that the rule did not need. A rule of 80% is often within a few points of being met, so a loose
  bound turns 30 s into a whole outage. Fréchet was 3 to 10 times loose on the week's narrow conjunctions, and counts of pairs brought that to 1.01.
- **That ordering a returning site's backlog would matter.** It moves the p90 by 2 s and the p95 not at all. Nearly all of a backlog is needed, so the last
  study in it waits for all of it in any order. We kept it, since a new study no longer waits behind the backlog at all, which a test shows and a percentile hides.
- **That an unanswered round could simply close.** With strict studies no longer waiting, the promise check found one whose Map and Fit closed with
  no answer, since the unasked sites counted as heard. Such a round now waits as Score would.

## One rule for stragglers

Its timing from heartbeats is superseded by [reported-seconds](reported-seconds.md).

0.2.0 timed a site from the coordinator's side, and so needed three more rules to excuse what was not the site's fault: a coordinator that held its call, a
crowd of late sites, and a standstill. Sites now say in each heartbeat whether a task is queued, computing or being sent, and **only time between two heartbeats that
both say "computing" counts**. A jam stops the heartbeats or shows as "sending", so it makes no evidence. Twelve constants became four, with two more in the driver: the size of a backlog, and how often a large round is looked at. The old rules are in
`paths/stacked_patience.py`.

| `python -m journal.paths.jam`: half of 1,000 sites behind an unseen queue | Three studies, s | Patients in version 1 |
|---|---|---|
| 0.2.0's rules | 204, 104, 104 | 96.2%, which is every healthy site |
| Today's | 77, 98, 77 | 96.2% |

The constants: 3 covers machines that differ twofold with two tasks side by side. Until half have answered, the peers are the fastest machines, so it is squared; a test with a third of
the machines six times faster needs that. The grace of 2 s is two heartbeats. A strict study gets 8 s, since a false straggler changes its digest, and the table shows that this costs nothing.
A stall of 30 s is longer than the 20 s that a slow coordinator held a call in the jam tests.

## On real machines

Both releases ran on the same 44 machines, with the same seed. The whole hour of 0.2.0 gave p50 418 and p95 1,385 s beyond the rule, with 17 failures and 31 studies still overdue at the end.

| Seconds beyond the rule | Studies | p50 | p95 | Longest | Failed |
|---|--:|--:|--:|--:|--:|
| Minutes 0 to 41, 0.2.0 | 148 | 515 | 1,425 | 2,049 | 12 |
| - at `d850405` | 148 | 19 | 167 | 874 | 0 |
| Minutes 0 to 25, 0.2.0 | 88 | 579 | 2,006 | 2,049 | 8 |
| - at `d850405` | 88 | 15 | 49 | 874 | 0 |
| Minutes 25.5 to 41, 0.2.0 | 56 | 398 | 1,360 | 1,360 | 4 |
| - at `d850405` | 56 | 29 | 389 | 474 | 0 |

**The run at `d850405` met a bug, and we stopped it after 41 minutes.** From minute 30 the third-largest site finished one task in eight minutes, while the largest was frozen and every study needed it.
Its log shows tasks in hand for 480 s. That matches the [deadlock of paused work](site-scheduling.md) which the promise check had found a quarter of an hour before: a paused task held a lock that the next one needed.
The model could not have shown it, since its tasks take no locks. A replay of that stretch on the fixed code submitted nothing: the load generator
slept for each arrival's whole offset, although the start lay in the past. So the fix is shown by its test and by the promise check, and not yet by a week.

A study on these machines takes 12 to 14 s, not the model's 5, which puts us near the model's row for twice the cost. The target of 20 s needs the row for half the cost.
Of a cold 12.4 s, the search took 4.8, curvature 2.8, the gradient 1.2 and Score 2.9. So the next gain is in the search, or in reusing one for the next study of the same cohort and treatment.

## Reading a real week, study by study

The first half hour of another week (seed 5, new tables) ran at `154f4d7` only to be read: `python -m benchmarks.speed.tail` lists each late
study's rounds, with the last site to answer and its fault. Its 97 studies showed three things that the model had hidden or we had not asked it.

**Planning time is exposure.** An outage starts every 51 s on average, and the measure forgives only those that had begun by submission. So each second
between submission and a site's Score answer gives a strict study a 2% chance of a wait of 30 s or more. At 10 s that alone is 6% of all studies. No
waiting rule can help; only [cheaper planning](quick-planning.md) can.

**Each study found the same slow site anew.** One site ran at 0.15 of its pace for 13 minutes. Its mark lapsed after 30 s, and short tasks never outlasted the
grace, so single rounds of planning took up to 18 s for a usual 5. Now the seconds of overdue tasks add up across rounds and studies, a prompt
answer halves them, and the earlier rounds remember them for ten minutes. Score keeps the 30 s, since a site that is missing there is missing from the estimate.

We also considered letting a site report its own share of a processor, which needs no peers. On one overloaded machine, as in `run` or CI, some sites are starved and others not,
so it would change digests at random. It was not built.

**In a backlog, order does matter, if it goes by size.** We had ordered by need, and concluded that order cannot move the p95. But the measure counts studies over a limit,
and shortest-first minimises that count. A task now carries the bound on its cohort.

| The model, 800 studies | p90 | p95 | p99 | Over 20 s |
|---|--:|--:|--:|--:|
| Before | 15.2 | 29.8 | 45.8 | 7.4% |
| Slow sites remembered | 14.2 | 28.8 | 45.5 | 6.8% |
| And backlogs smallest first (chosen) | 13.1 | 25.4 | 45.3 | 6.0% |
| Before, but told the slow sites by an oracle | 13.5 | 24.8 | 43.2 | 6.4% |

With the oracle and tasks at 0.7 of the model's cost, we listed every study over 15 s. About three in five were in the backlog of one of the two largest sites, after an outage of
13 minutes or more. Most others met an outage within 4 s of submission, or needed the largest site while it was slow.

## The burst

Sixty studies at once took 163 s at `0e91e88`, where planning had just been halved and Score at 8M rows cut by a quarter. We had expected the largest sites to set the pace, and had spared them.
They used 3.0 to 3.6 core-seconds a study. **The sites of 1 to 2M rows used up to 5.1,** since they searched for 70% of studies and sent curvature for most, and two of them were on slower machines.

Curvature must come from the sites that send the gradient, so only the search can move. By a table of task costs over the burst's cohorts:

| Spared from the search | The busiest site, core-seconds a study | The largest |
|---|--:|--:|
| Over a quarter of the largest cohort (before) | 3.98 | 2.7 |
| Over half | 3.55 | 2.7 |
| Over 60% (chosen) | 3.45 | 2.7 |
| Nobody | 3.35 | 3.3 |

Sparing nobody is a shade better in a burst, but puts the search on the sites whose slow spells and backlogs make the week's tail. Choosing sites by their real backlog would
also even out slow machines. It was not built, since the same study would then have another digest each time.

## The release, on real machines

| | 0.2.0 | `b7d131e` | `6786753` | Target |
|---|--:|--:|--:|--:|
| The whole week, p95 and p99 beyond the rule, s | 1,385 (other machines) | 39; 108 | Not run | 20; 60 |
| Studies that failed | 17 | 0 | | 0 |
| Reads, p99 in ms; with one coordinator down | 75; 99 | 21 (19 within the hour); 21 | | 20; 20 |
| A new study, s | 22.6 to 33.9, in six runs | 10.7, 10.0, 10.2 | 8.7, 8.2, 8.7 | 8, and 2.5 times |
| 200 at once, s | 1,493 | 579 | 437 | 300, and 4 times |

Between the two commits, Map got its second thread back and sites began to report their seconds. Those should not speed up a burst on busy cores, and each burst ran once, half an hour apart.
So **we cannot say how much of 579 to 437 is the code and how much the machines.** In the first, the twelfth site used 964 core-seconds, where its neighbours in size used 650 to 810.

Of the first 187 studies of the week to publish, 44 were over 20 s. Eighteen of those were in the backlog of an outage at one of the two largest sites, and took 20 to 29 s. Nine met an outage
that began after submission, and those include four of the five longest. We did not trace the other 17. Seven of them came within a minute, just after the largest site's backlog of 13 minutes.

The model had put the target at half its cost, which is a study of 2.5 s. A real one took 10 s: Profile 0.3, Map 3.2, curvature 2.2, the gradient 1.1 and Score 3.1, of which the coordinator's planning and combining were 1.4.
The p95 is about where the model puts a 5 s study, since half of the week's cohorts are narrow and many studies repeat.

Not built: closing the earlier rounds without a site that is far behind in a burst. It would take the planning off the slowest machine, but a healthy network under load would then give other digests than a quiet one.
