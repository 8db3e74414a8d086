# Sites report the seconds that they compute

This replaces the timing from heartbeats in [harsh-week](harsh-week.md#one-rule-for-stragglers), which is kept in `paths/heartbeat_timing.py`.

## The problem

[On 1,000 machines](thousand-machines.md) a burst published 24 of 50 studies in 364 s, with the coordinators half idle. We laid the run's schedule of faults
beside the coordinators' logs. Times are from the schedule's start, and the burst began at 66 s.

| Site | Slower by | From, to | Named a straggler in the burst | |
|---|--:|---|---|---|
| 33 | 9.2 | 130 to 344 s | Once, by one coordinator of three | Five gradient rounds closed between 345 and 351 s, after 60 to 130 s each |
| 133 | 6.3 | Until 223 s | Once, at 118 s | Three curvature rounds closed between 218 and 223 s, after about 100 s each |
| 13 | 6.9 | Throughout | At 124, 290 and 326 s | It had been cleared in between, while as slow as ever |

So rounds ended when a slow spell ended, and not when the site was found out. The logs do not hold the times that coordinators measured, so the step from there to the
beat of 3.3 s rests on the code and the model. A peer's time ran from a guess at its start until its answer arrived, which made it too long. A site's own ran between two
heartbeats, which made it too short, and nothing at all for a task shorter than a beat. The same long times made a slow site's answers look prompt, which cleared it.

## The design

A site times each try at a task. It sends the seconds with the summary, and in each heartbeat meanwhile. A coordinator compares reports, and keeps no timers for sites.
That removed its guesses at when a task began, and the special case of a coordinator that had missed a round's opening. Finished tasks count too, however short.

- **Wall time, not processor time.** A site that is starved of its processor is what we are looking for.
- **The stopwatch ticks ten times a second, and a tick counts for at most 1 s.** Otherwise a site that thaws after a minute would be a straggler just as it is well again. Time spent
  paused, or fetching the request, does not count. The site's fair queueing uses the same stopwatch.
- **The gate rounds down,** to a quarter of a second and then to eight steps a doubling. A row costs microseconds, so a step is worth tens of thousands of patients or more. There is no noise,
  so a step has an edge, and one patient might change a fit's number of iterations. We did not measure that. A coordinator can already time an idle site to milliseconds.
- **Every changed heartbeat is logged,** which is why [jams](jams.md) rejected this design. A computing site adds at most a line a beat, and the growing steps give a task that hangs for a day under 120 lines.
- **The seconds stay out of the ledger,** so they touch no request, summary or estimate.

## What counts against a site

A task is overdue at three times its peers'. We tried several measures of what it then adds to the site's sum. The first two columns are `python -m journal.paths.slow_backlog`,
with a beat of 3.3 s and three of 24 sites seven times slower, for three seeds. The rest are `python -m journal.paths.week today --seeds 4`.

| | One study, s | 24 at once, s | Week p95, s | p99 | Over 20 s |
|---|---|---|--:|--:|--:|
| No slow site | 9, 9, 10 | 124, 112, 122 | | | |
| Timing from heartbeats | 15, 16, 17 | 260, 245, 228 | 25.9 | 45.7 | 6.2% |
| Reported: the time beyond three times its peers' | 22, 23, 22 | 109, 121, 123 | 26.8 | 51.1 | 6.8% |
| All of its time | 16, 18, 19 | 108, 118, 123 | | | |
| The time beyond its peers' | 16, 18, 19 | 110, 119, 123 | 24.1 | 46.5 | 6.0% |
| - and beyond 1 s | 16, 18, 19 | 108, 121, 123 | 25.8 | 45.1 | 6.1% |
| - and nine times in Profile (**chosen**) | 16, 18, 19 | 110, 122, 126 | 25.8 | 45.8 | 6.4% |
| - and beyond twice its peers' | 20, 19, 20 | 110, 121, 126 | 26.2 | 48.3 | 6.5% |

| 24 at once, with three sites slower by | 4 | 7 | 10 |
|---|---|---|---|
| Heartbeats, a beat of 3.3 s | 199, 199, 215 | 260, 245, 228 | 133, 228, 141 |
| Reported | 201, 200, 192 | 110, 122, 126 | 117, 124, 132 |
| Heartbeats, a beat of 1 s | 196, 167, 171 | 202, 175, 125 | 137, 119, 142 |
| Reported | 148, 118, 132 | 115, 119, 125 | 111, 116, 130 |

No run lacked a healthy site in version 1. Small networks had the blind spot too, which the first model had hidden. **Sites four times slower still hold up a burst:** on a fast machine, that is
hardly more than three times their peers. **One study is 1 to 2 s slower,** which we put down to the rounding, since it always favours the site. Clearing a site only for answers within twice
its peers' time helped at four times in two seeds of three. We left it, since a healthy, slower machine might then never be cleared.

## With real processes

`python -m journal.paths.slow_fleet FOLDER 7 8` runs eight studies at once on six sites of about 1M rows, with a core each, the beat of 1,000 sites, and one site seven times slower.
The runs alternated, on a machine that other work kept busy. Every study passed its audit, and no version 1 lacked a healthy site.

| Seconds for all, in order | | | | | | With other work pinned to two of the sites' cores |
|---|--:|--:|--:|--:|--:|--:|
| Reported | 52 | 48 | 56 | 47 | 68 | 144 |
| Heartbeats | 82 | 78 | 50 | 93 | | 109 |

The first two runs lacked the rule of the first second, and the first five lacked the rule for Profile. The last had both, and counted time beyond twice its peers'. So the chosen rule itself was timed
only in the model. In the last pair both rules named a second site, on a shared core, and the other work was not steady. The run of 68 s named that site too.

## Wrong guesses

- **That exact times could only help.** The blur had also been a cushion. A test in which jammed sites take 1 s against their peers' 0.1 s failed at once, so a task's first second never counts.
- **That a loaded machine slows all its sites alike.** We ran 40 sites on three shared cores, with three studies at once and a grace of 2 s. One run in three named a straggler, against none in two before: 16 s
  for Profile, against 5.3. In a repeat, sites of over 100,000 rows took 17 to 19 s over one Profile, and their smaller neighbours 4 to 5. Only those sites start a child process for a second task. So Profile allows
  nine times, and three more runs named nobody. A child that first starts in a later round still counts against its site.
- **That a number in a query is harmless.** The check that traffic does not grow with the rows saw its length change. It has a fixed width.

## Where one study's time went

Of the 28.3 s with faults on 1,000 machines, about 10 were two waits: 4 s in the gradient round for site 13, and 6 s in Score for site 26, which had turned slow a few seconds before. Both were found at
their first long task. With no such waits it would take about 18 s, which is 16 beyond the rule, so **no waiting rule reaches the target of 15 s.** The rest is Profile 3.2, Map 4.5, curvature 2.1, gradient 1.6,
Score 2.7, combining 2.7, and a second to start.

We found no safe cut. Profile went without 28 sites and still took only 3.2 s, and 1.3 s in the next study. Listing outdated sites takes 0.09 ms for 1,000, so doing it twice costs nothing.
The combiner's profile is [flat](large-estimates.md). None of this has run on 1,000 machines.
