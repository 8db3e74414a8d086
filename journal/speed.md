# Following the bottleneck

This follows the work up to release 0.1.0, which is what "now" and "today's code" mean below. It goes on in
[what a study costs a site](site-cost.md), [reading tables](reading-tables.md), [a second process](site-node.md#then-a-second-process),
[the week's tail](week-tail.md) and [jams](jams.md).

## Where we started

The commit tagged `baseline` (`eecb826`) was the first that ran a study end to end, in NumPy alone. Just before it, on a
busy machine, one site of 8M rows took 507 s and 335 MiB, and one of 800,000 rows took 282 s and 324 MiB. On a quiet one
the tagged commit takes 269 s and about 160 s. So a tenth of the rows cost over half of the time: **the limit was the fixed
work of searching for features and fitting, not the pass over the rows.** Just before 0.1.0 the same two sizes took 35 and 25 s, and they now take 26 and 14.

[The manual](../docs/performance.md) has today's figures and the hardware. Those below were taken at the time, many of
them on a busy machine, so compare them only within a row.

## Up to 0.1.0: each bottleneck, and what moved it

| Bottleneck | Change | Before and after |
|---|---|---|
| Bytes became floats for BLAS, and solves made a NumPy call a row | [Compiled kernels](native-kernels.md) | 171 to 35 s, at `984fdec` |
| Fixed work in the Python | Among others: both cores, keeping the leading blocks, searching few rows first. Not timed apart | 269 to 171 s, in NumPy alone |
| Reading and sorting the table | Sort the buckets side by side | 11.1 to 7.9 s |
| Scoring computed 4,260 features, of which 449 had a coefficient | Skip the others | 1.29 to 0.19 ms a block |
| Curvature, already at 80% of the processor's peak | Skip the zeros of sparse features | 1.3 to 2.2 times quicker on AVX2 |
| Cholesky was 30% of a small site's time | Transpose in bands | 1.6 times quicker |
| Wide tables spent their time opening column files | [Long chunks](encoding.md) | 6.1 to 1.7 s for 400,000 rows |
| A site left one core idle, and took turns by round, so all studies finished last | [Two studies at once, leaders first](site-node.md) | 53-55 s to 38-50 s for four studies at one site |

For the whole of Meridian on one machine, between `cbc9885` and `984fdec`, one run each:

| | Profile | Map | Fit | Fit | Score | All | Sites' core-seconds |
|---|---:|---:|---:|---:|---:|---:|---:|
| Before | 1.6 | 17.2 | 7.5 | 7.1 | 19.0 | 52.6 | 626 |
| After | 1.8 | 14.3 | 5.8 | 4.1 | 13.7 | 39.9 | 445 |

Full against subsampled curvature, and more rounds against more local work, are in [nuisance-fit](nuisance-fit.md).
Full curvature cost five times the work for the same bias. Two more rounds took 0.05 standard errors off the bias, and
local work 0.67.

## Wrong guesses

- **That the instruction set would decide the time.** In the prototype a pass took three times as long with AVX2 as
  with AVX-512. For a whole study the two paths' ranges overlap: 25.1-27.3 s and 25.9-27.8 s on one machine. Once the
  kernels were in, the time was in the Python between them, and in reading the table.
- **That the largest site would hold most of the work.** It has 18 times the median site's rows, and used 27
  core-seconds against 9. With 1,000 sites the median one, of 12,000 rows, still used 1.8.
- **That the network would matter.** Behind 40 ms and 100 Mbit/s, the coordinators' part of five rounds came to 1.3 s of
  39.9, and the largest summary needs a tenth of a second on the link.
- **That one task would fill two cores.** In a burst the busiest site used 26 core-seconds in each 32 s.
- **That a second lane would cure the burst.** It helped one site alone. With 40 sites on 24 cores, the first of six
  studies came at 108 s and not 121, and the fourth at 143 s and not 177. That is with the kernels' gains too, and it is far from
  18 s a study. Those 24 cores were the wrong test: at about 400 core-seconds a study they allow 17 s at the very best.
- **That a busy machine's figures would do.** It doubled the baseline's time. It also gave reads a p99 of 80 ms with 200
  past studies and 23 ms with 50,000; a quiet machine gives 16 and 19.

## From 0.1.0 to 0.2.0

The week's p95 had missed on separate machines, so we started from there and not from the single study.

| Bottleneck | Change | Before and after |
|---|---|---|
| [Queues at the largest sites](week-tail.md), and not the faults | A second process at each site, and [less work a study](site-cost.md) | A burst of eight studies: 166 to 92 s |
| The Map round took a third of a study | [The search](term-search.md) starts on few rows and stops when it gains little | 9.1 to 3.4 core-seconds a site |
| Reading and sorting the table | [A column at a time, eight flags to a byte](reading-tables.md) | 11.9 to 6.8 s until the first round |
| 1,000 covariates | The same | 298 s, on another day, to 63 s |

Some of that was spent on accuracy: [the probe](bias-allowance.md), a site's own terms and [the shared network](shared-network.md). The
cold 8M-row study was down to 22 s (20.5-24.9) at `be834a3`, and is now 26 s (22.8-26.6) against 0.1.0's 36. The 22 s is from another
table and machine, so the step back is approximate. For it the interval is half as wide as 0.1.0's. `layers` gained least, 36 to 34 s,
since it now trains a network; its interval is an eighth to a twelfth as wide.

Three things that the final measurements taught us:

- **A busy machine can be the quicker one.** A Zen 4 at load 50 ran the study in 20 s, and a quiet Zen 3 in 26. Only runs that take
  turns on one machine can be compared.
- **Small inputs had never been set beside DoubleML.** We had quoted 17 times, from 8M rows. At 800,000 it is 4, and at 80,000 it is 1.3.
- **The sites' work is linear in their number.** It had seemed to grow 17-fold for ten times the sites, with 1,000 processes on one
  machine. From 40 to 400 it grows 8.5-fold; [the cost of idle nodes](site-cost.md#a-small-site) explains part of the difference.

## What is left

- **Small tables miss ten times DoubleML's speed.** At 2,000 rows that would be 0.4 s, which is less than our imports take. At 80,000 and
  800,000 the search is the largest part, and keeps [only 1.2 to 1.4 cores busy](site-cost.md#a-small-study-from-the-command-to-its-exit).
- **Without a compiler nothing was gained:** 182 s (163-183), where `984fdec`, just before 0.1.0, took 171 (166-180) on another table and day. We did not profile it.
- **Reading** is a quarter of the ordinary study and over two fifths of the wide one, where [Arrow's decoding](reading-tables.md#what-is-left) is the floor.
- **The demo's study is no quicker**, at 3.8 s against 3.6: small sites' cost is fixed, and [hardly fell](site-cost.md#a-small-site).
- **A coordinator with 50,000 past studies** takes 9 s to start.

## How the benchmark stands in for a network

The test machine's kernel has no `netem`, so a relay process delays and paces each site's bytes. It loses no packets and has
no slow start. An offline site is a frozen process, whose connections fall silent and do not close. A slow one runs for a
fifth of each second. Both kinds are redrawn every 90 s. A read is timed from when it was due, so a stall counts against
every read that it delays.

## On separate machines

One machine had predicted that a burst of 200 studies would miss its hour; with 40 sites on their own cores it took 31 minutes. The
week's p95 still missed, at 152 s against 120, in the minutes after its peak. A first cold study of the final build took 100 s, and we
suspected the map's second layer. The sites' logs showed three of them frozen for 75 s: the script that afflicts sites for the week had
started early. Three clean runs took 23 to 30 s.

At 1,000 sites we expected the 5% that we had broken to be the absent ones. With four sites to a core, healthy ones were also
taken for stragglers, and version 1 lacked a fifth of the patients. The straggler rule assumes that a site has its cores to itself.

### The full hour, and 1,000 machines

[The week's model](week-tail.md) had promised a p95 of 28 s beyond a rule that needs 60% of patients, and 94 s for 90%. The real hour, at 80%,
gave 65 s. The burst fell from 31 minutes to 22.

**Reads got worse, and we had expected better.** Their p99 was 97 ms in the week and 62 ms in the burst, where the runs above had given 38 and 48.
The runs differ: this week ran for 57 of its minutes on two coordinators, and the burst got through its studies 1.4 times as fast.
But we had also [traded CPU for freedom from the disk](coordinator-scale.md#readers-and-the-disk), on a rig whose commits were slowed to 60 ms.
These machines sync in under a millisecond, so they paid the price and got nothing for it. The main processes used 1,750 and 2,000 CPU-s in the hour. Pending and
published studies were equally slow to read, the load generator's own p99 was 1.4 ms, and there was no trend over the hour. That points to
the shared event loop and the round trip to a peer's loop, but we did not profile it there. Serving reads from a process of their own is the next design to try.

We rehearsed on 100 one-core machines (24 to 31 s a study) and saw nothing wrong. On 1,000, studies met their time, but two of three lost an
eighth of the healthy patients from version 1. So the shared cores had not been the whole cause before: see [jams](jams.md).
