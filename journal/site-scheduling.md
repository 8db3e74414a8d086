# What a site does next, and what it need not do again

Under outages the slowest studies waited at large sites, which took their backlogs in order of age. Studies with an 80% rule waited 260 s, most
of it in Score. This entry has the site's side: the order of its tasks, a round's fixed time, reuse, and its two cores.

Every timing here is from a 32-core virtual machine at a load of 20 to 70. The same work took from 3.4 to 5.6 core-seconds from one minute to the
next, so trust only what was run side by side, and only large differences.

## Order

A coordinator marks each task `blocking`, `usual` or `spare`. The hard part is that need and fairness disagree. A site that returns to one analyst's
hundred studies finds every one of them blocking, and the next analyst's study only usual.

| Option | Fault |
|---|---|
| Need first | That analyst waits for all hundred |
| Fairness first, and need within an analyst | Most waiting studies have different analysts, so need would do nothing |
| **Need first, among analysts whose service is within 3 s of the least** | Chosen. Neither can starve the other |

| Spare work, when something else comes | Fault |
|---|---|
| Keeps its lane, as in 0.2.0 | The other task gets one core, or waits |
| Is abandoned | At a slowed site it may never finish |
| Runs on a thread of low priority | A thread cannot raise its priority again, and spare work often becomes blocking |
| **Pauses between two blocks of rows** | Chosen. It holds its memory, and gives way if that is short |

One real site of 1M rows and a scripted coordinator. Twenty Score tasks of twenty analysts were listed, and one more a second later. Three runs:

| The twenty | The last | Its wait, s |
|---|---|--:|
| None | Usual | 0.58 to 0.80 |
| Usual | Usual, which is 0.2.0's order | 4.6 to 6.0 |
| Usual | Blocking | 0.63 to 0.79 |
| Spare | Usual | 0.55 to 0.65 |

In a real network, a new analyst's study behind 94 pending ones took 5.1 s. That also needed a change to admission: the study had never left the queue.

**Pausing caused a deadlock.** In Python 3.11, `functools.cached_property` has one lock for all instances. A spare task paused inside one, and the task
that it had paused for then waited for the lock. On separate machines a site answered no Score for 100 s, probably for this reason. Spare work now pauses only
while every task ahead of it keeps passing checkpoints, and goes on if one stalls for half a second. That escapes any lock, but late. So this one is also gone:
`caching.py` has the decorator as Python 3.12 does, and ruff bans the other. The `cached-property` package has no type annotations, and is not the class that pydantic knows.

**One pass for several queued tasks was not built.** Only reading and decoding rows could be shared, which is about a sixth of the pass, and only between studies with the
same cohort and columns. Such studies are mostly variants, which share far more by reuse. It would also make the first task wait for the last.

## A round's fixed time

A round was three calls: a poll, a fetch of the request, and the upload. The upload also ended the held poll, so the next round could open while a new one was on its way.

- A poll's answer carries the requests of new tasks. Meridian's are 2 to 64 kB.
- A site's own answer does not end its poll. A poll that takes nothing from a site needs no fresh view of the ledger.
- The copy of a sent message is not synced, since the log has its hash. That leaves one sync for a summary or a poll, from two.
- The working files are measured every 2 s and not before each task, and freed memory is kept while the site is busy.

A repeated study of five rounds, so that sites send stored answers: five sites, one coordinator, and a relay that added 40 ms to the round trip. Both ran at once,
three times, with twelve studies each. These changes were not timed one by one, and the new side has the coordinators' changes of the same release too.

| | 0.2.0 | New |
|---|--:|--:|
| The study, median, s | 0.89 to 0.92 | 0.51 to 0.56 |
| The worst, s | 1.00 | 0.70 |
| Polls logged for a study, at one site | 11.6 | 6.5 |

The floor is one round trip a round, or 0.2 s. With 1,000 toy sites, working out a poll's answer was 2% of a coordinator's samples. HTTP and TLS
were most of the rest, so halving the calls was all that was worth doing there.

## Reuse

A study that changes a subgroup or a modifier has the same models, bit for bit. 0.2.0 reused its earlier answers, and fitted and predicted everything again in Score.

Core-seconds for one changed subgroup at 8M rows. All four ran at once, three times. The last three gave the same digest.

| Kept | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 0.2.0 | 11.1 | 11.6 | 13.8 |
| Nothing, with this release's kernels | 3.35 | 3.40 | 2.78 |
| The models, in memory | 2.76 | 2.85 | 2.50 |
| **And each row's predictions, on disk** | **1.13** | **1.66** | **1.29** |
| 0.2.0 over that | 9.9 | 7.0 | 10.7 |

An earlier set, on an earlier commit and a busier machine, gave ratios of 5.8, 9.4 and 5.4.

A study's models take 0.9 MB. A chance is a place in a table, so it is kept in two bytes: 47 MB at 8M rows, where doubles would take four times that. With
predictions kept, only the covariates of the effect bases are read. **Keeping them costs every study 0.13 s, or 3 to 4%,** so it pays if about one study in ten is a variant.
At first it cost 0.16 to 0.36 s, because each block's file was written in a temporary folder of its own.

Keeping the sums, and scoring only the changed subgroup's rows, would write nothing. But a subgroup is also a column of the effect basis, with cross products that
need every row, and a changed modifier would gain nothing. It was not built.

Working files used to be deleted at every start, in case a power cut had torn them. They have [checksums](damaged-sites.md), so a site that returns keeps them.

## Two cores

[A later entry](merged-models.md) has newer figures.

We expected that kernels which release the interpreter's lock would make the helper process needless, and **deleted it before measuring**. That was wrong, and it was back
in half an hour. Wall seconds for two studies at once:

| Rows | One thread each, in one process | Two threads each | **Two processes** |
|---|--:|--:|--:|
| 2M, pinned to two cores | 9.1, 5.8 | 12.4, 11.7 | 4.7, 4.5 |
| 8M, pinned | 10.8, 10.3, 13.7 | 13.1, 12.8, 14.4 | 8.5, 8.3, 6.4 |
| 8M, not pinned, with later kernels | 5.2, 5.5, 5.3 | 6.1, 6.8, 6.7 | 5.1, 5.3, 4.7 |

The gap closes as more of a study is in kernels, but the fits still call NumPy thousands of times, and each call hands the lock over. So the helper stays, as a
standard process pool, and a task drops to one thread for as long as it has company. The pool pickles, but only between the node and its own child. Setting `helper.LEAST_ROWS` above
the table's size gives the first column. With eight Score tasks and a paused one at 8M rows, the node and its helper peaked at 662 MiB together, and kept 1.7 cores busy.

**A lone task misses its target of 1.8 times.** At 8M rows a second thread gave 1.1 to 1.6 times in seven pairs, and 1.2 at the median. It keeps 1.5 to 1.6 cores busy, and the same work takes
about 30% more core time. The pass keeps 1.8 cores busy. The rest is the Python around the fits, and a sixth of the wall time that no second thread shares.

| Tried or weighed | Result |
|---|---|
| A heap for each thread, in case freed arrays were moving between caches | 3.2 to 3.8 s against 3.5 to 3.7, and 63 MiB more |
| Whether the checksums hand the lock over at each block | They do not: 71 switches in 200,000 calls |
| Splitting one pass between the node and its helper | Not built. The models, the Fourier grids and the leading rows would all have to cross, and it would not help the fits |

## What a site spends outside the statistics

Six sites ran three studies and two series of twenty under py-spy. Of about 23,000 samples in their processes, the budget had 5%, the gate 4%, vetting 4%, canonical JSON 3%, the children's
imports up to 5%, the children's own fits 2%, and parsing the study 1%. **No cost is large, and nothing below made a series cheaper.**

| Tried | Result |
|---|---|
| The budget's looks outside the turn | Lost. Both lanes then make the same look: 11 to 13 core-seconds against 3 to 6, in three pairs that differed by the next row too. A lock around it could be held by a paused task |
| Answers in hand count against the budget | Kept, since two lanes could each pass the check before either was charged. It may bring a look forward |
| Covariates share one look; a question's groups and limits are remembered | Kept. Not timed by themselves |
| [Ranges](derived-columns.md) beside trials, stacked as one array | A look at 200,000 rows for twenty cohorts went from 1.0 s to 3.0. With contiguous arrays it is 0.96 against 0.73 |
| Merging patients who are in the same groups | Lost: 2.6 s against 3.0, where contiguous arrays alone give 0.96 |
| Switching threads every 0.5 ms instead of 5 | Nothing. In a burst of ten studies, Profile took 0.116 and 0.131 s against 0.135 and 0.116 |
| Sharing fitted models with the child | Not built. It could save 2%, and files would need a format for models, as a site unpickles no file |

On six sites and six shared cores, twenty cohorts cost 53.6, 53.8 and 55.2 core-seconds before, and 56.5, 55.0 and 55.9 after: six to seven studies either way, and three to four in wall time.
The 0.3 to 0.4 s that Profile takes in a burst on separate machines was not reproduced on one, so its cause is unknown.
