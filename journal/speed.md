# Following the bottleneck

This follows the work up to release 0.1.0, which is what "now" and "today's code" mean below. It goes on in
[what a study costs a site](site-cost.md), [reading tables](reading-tables.md), [a second process](site-node.md#then-a-second-process),
[the week's tail](week-tail.md) and [jams](jams.md).

## Where we started

The commit tagged `baseline` (`eecb826`) was the first that ran a study end to end, in NumPy alone. Just before it, on a
busy machine, one site of 8M rows took 507 s and 335 MiB, and one of 800,000 rows took 282 s and 324 MiB. On a quiet one
the tagged commit takes 269 s and about 160 s. So a tenth of the rows cost over half of the time: **the limit was the fixed
work of searching for features and fitting, not the pass over the rows.** It still is. The same two sizes now take 35 and 25 s.

[The manual](../docs/performance.md) has today's figures and the hardware. Those below were taken at the time, many of
them on a busy machine, so compare them only within a row.

## Each bottleneck, and what moved it

| Bottleneck | Change | Before and after |
|---|---|---|
| Bytes became floats for BLAS, and solves made a NumPy call a row | [Compiled kernels](native-kernels.md) | 171 to 35 s, on today's code |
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

## What is left

- **The Map round** takes over a third of a study, at six sites, while the other 34 wait. Choosing those sites by a hash
  of the question might spread a burst's load. We did not build it.
- **The interpreter's lock.** From a ready table, one study took 15.0 s on one thread and 11.4-14.5 s on two, while two
  processes did two studies in 15.3 s. A process for each task should raise a site's throughput by half, at a cost in memory.
- **Wide tables.** With 1,000 covariates, 8M rows took 298 s, mostly [in reading](reading-tables.md). They now take 68 s.
- **A killed coordinator** took the readers' p99 to 55 ms. Each reader that moves pays for a handshake.
- **An upload** costs the coordinators [about 10 ms](coordinator-scale.md), which shows at 1,000 sites.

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
