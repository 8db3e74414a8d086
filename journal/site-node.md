# The site node: one way out, one version, one task at a time (then two)

*Pins need no secret, and a fault is never a refusal: see [damaged, old and stuck sites](damaged-sites.md). The order of tasks and the
helper's pipe are superseded by [what a site does next](site-scheduling.md).*

## One way out

The dsBase guard that we read blanks one field and returns another. So here nothing is blanked, and the network code
accepts only a `Parcel`, which only `Gate.release` makes, after the log is synced. Polls and registration pass it too.

- **Polls.** Logging each would add about 30,000 synced lines a day to an idle site. A poll that repeats unchanged
  is the same parcel sent again, and is logged once.
- **Errors.** Exception text quotes values (`KeyError(987654.3)`), so it is neither sent nor logged; the operator
  gets the type and the stack's places. A refusal written by the estimator may hold only numbers that are in the
  question or the policy. The tests plant both leaks, and take out each check to see the promise's checker fail.
- **Column names.** I first registered denied columns, so that an analyst would be told "declined" and not
  "unknown". But a CSV file saved without its header has a patient for its names. Denied columns are not named.
- **Stored answers** are keyed by request, table version, limits and release, so one store serves retries, repeats
  by other analysts, and the hospital's view of the exact bytes. The column policy is checked again on each use.

## One version of the table

| Option | Fails when |
|---|---|
| Keep the file open | The node restarts, or the file is rewritten in place |
| A pin in the site's database | The data folder is lost: the site takes the next round for a new study, on the new table |
| Send the table's hash | It would be a fingerprint of patients' rows, and link studies |
| **The pin, and an HMAC of study and version that coordinators echo** | Chosen. The secret lives with the keys |

After losing its data folder the site rebuilds its snapshot. If the token matches, it carries on with the same
bytes; if not, it declines. Working files live under the version's name, so none can outlive its rows.

The release log and the differencing history first lived in the data folder too. That is the folder which an operator
empties to free a disk, and which should stay out of backups because it holds rows; emptying it erased the log, forgot
rejections, and let a near copy of any earlier study through. Declining everything after such a loss would have stopped
a site that is meant to recover by itself. So those two files are now in `record/`, and all of `data/` can be rebuilt.

## One task at a time

Two studies at once would halve each one's speed on two cores, double the memory, and let two near-equal cohorts
both pass the differencing check before either was recorded. One thread does all work on rows and lends the cores to
the task in hand. The cost is that a small task waits for the round that is running.

A thread, not a child process: a thousand sites on one machine cannot afford two processes each. The price is that
cancelling and the memory limit act between blocks of rows, and are not hard limits.

Taking analysts in turn by *task* is unfair when one's rounds take ten times as long, so the scheduler is start-time
fair queueing on seconds used. Within an analyst the oldest study goes first, which finishes studies one by one
and keeps few working folders alive.

## Then two tasks, and studies in order

Both halves of that proved wrong under load. In a burst of six Meridian studies the busiest site used 26 CPU-s a
study in 32 s on two cores: one task keeps less than one core busy, so a second would not have halved anything. And
fair queueing among *different* analysts is round-robin, so all six finished together, between 120 and 190 s.

There are now two lanes behind one lock. A task lets go of it only to compute for a study whose clearance is already
recorded, so the differencing argument is unchanged. Short of memory, the later task stops and runs alone afterwards;
only a task on its own can be declined, so company never changes an answer. And each analyst's leading study keeps
its place in the queue from round to round.

| Four analysts' studies at once; one 400,000-row site, pinned to two cores of a busy machine | Finished after | Peak |
|---|---|---|
| One lane, turns by round | 53, 55, 55, 55 s | 451 MiB |
| Two lanes, leading studies first | 38, 40, 40, 50 s | 632 MiB |

The digests were the same. These are single runs, and other work shared both cores. Three studies at once on
8M rows with 4,000 features peaked at 656 MiB.

## Then a second process

The two lanes shared the interpreter's lock. Under a queue the busiest site kept 1.5 of its two cores busy, and some of that was
spent handing the lock over.

| Eight studies at once; one 449,000-row site, on two cores that its coordinators shared; two runs | All done, s | Core-seconds a study | Peak, MiB |
|---|---|---|---|
| Two lanes in one interpreter | 28.0, 29.2 | 5.2, 5.3 | 430 |
| **The second in a child process** | 22.3, 23.5 | 4.6, 4.7 | 546, 577 |

The child's peak is added to the node's, so their shared libraries count twice. Setting `helper.LEAST_ROWS` above the table's size gives the first row.

| Option | Why not |
|---|---|
| Fork for each task | The node has threads, a database and a lock on its log, which a child must not inherit |
| A fresh process for each task | Its imports take 0.4 s, as long as a Fit round |
| Every task in a child | A thousand idle sites on one machine would need a second interpreter each, and one study gains nothing |
| **One child, started by a second task at a site of 100,000 rows, and ended after two idle minutes** | Chosen |

The child has no keys, history or network. It returns a draft, which goes through the gate like any other. If it dies, the node does
the task alone. Running out of memory used to decline a study, even when the memory was only what earlier tasks had left in the
allocator. The node now hands that back after each task, and declines only after a second try, alone and on one thread.

Two rules of order came with it. Beside a Score round, the other lane prefers a round that shapes the models, which every other site
waits for. And work for a study that has already published takes one lane at most. In a simulated week, oldest-first tied with the
fair tags, so the tags stay. Nothing is pre-empted: a Profile can still wait for the shorter of two running tasks.

## What a site costs

On a busy shared machine, each of 40 idle sites forked from one parent held 27 MB and used about 6 ms of CPU a
second, of which 4 ms is polls and pings. A 1M-row site with six studies queued peaked at 324 MB over the three that
were watched to the end; the second of them repeated the first, and its rounds took about 0.1 s each against 217 s.

## What the wire test found

The same requests at ten times the rows first gave traffic that differed by one byte. A column of names had passed
the reader's limit on distinct values, and its registered kind changed from `text` to `blank`. Levels that become
common enough to name would have done the same. A registration is now padded to a size that its column names fix.
