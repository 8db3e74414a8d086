# NumPy functions of rows, run as one kernel

## The problem

After the integer kernels, a site's time lay in hundreds of short NumPy calls. Each reads and writes whole arrays, some of them branch on every row, and the interpreter's lock is taken between them.
No line had over 5% of the Score of an OMOP cohort with 80 outcomes.

## Options

| Option | Verdict |
|---|---|
| A C twin for each formula | Not built. There are about forty, so the statistics would be written twice, and each change to them would need C |
| Shorter blocks | They keep the arrays in cache, but hold the lock for longer: [the earlier trial](score-pass.md) |
| numexpr or Numba | Neither fixes the order of operations or keeps to our `exp` and `log`, and Numba would bring a compiler to every hospital |
| **Trace the NumPy function, and run its steps on tiles of 256 rows** | Chosen. The function is its own definition, so the logic is written once, and runs unchanged without the C |

One step costs 0.15 to 0.19 ns an element. Tracing costs a process 11 ms for a flat study, and 80 ms for a timed one. AVX2 takes 1.13 to 1.23 times as long as AVX-512.

## What each change gave

These are core-seconds of a site's rounds, on a Zen 4 whose load was 30 to 90. So trust the ratios, which are from runs side by side, and not the seconds. Only [the pages](pages-score-themselves.md) changed any bits.

| An OMOP cohort of 63,000, with 80 outcomes | Core-s |
|---|--:|
| At first | 14.1 |
| Sparse products in eight lanes, and a fused Newton step | 10.8 |
| The further outcomes' scores and fits fused | 8.9 |
| The histories' flags made once, with the fewer rounds that came at the same time | 6.4 to 7.4 |

The flags are read from a checked file, through the system's cache. To hold them in the process would save about 0.14 s more, and would count against `memory_mb`.

## Against 0.6.0

| | Runs | 0.6.0 | Now | Ratio | The aim |
|---|--:|--:|--:|--:|--:|
| A flat site of 8M rows, both releases on one core | 4 | 47.6 to 52.2 | 29.5 to 32.6 | 0.61 | 0.41 |
| Its Score on four shared cores, in seconds | 1 | 28.3 | 14.5 | 0.51 | 5 s |
| A new OMOP pair with 80 outcomes, all nodes, with the new compiler | 3 pairs | 31.0 to 38.2 | 13.4 to 19.9 | 0.47 | 8 core-s |
| The 40 sites of one study of the burst, in one process | 3 studies | 49.8 to 59.2 | 39.8 to 48.0 | 0.81 | 0.5 |

By `benchmarks.speed.outcomes --sites 4`, 80 outcomes cost 1.75 times one if they are binary, 2.6 if continuous and 3.3 if timed (one run). The aim was 1.5. For the OMOP pairs above, it is about 1.6.

## What stands in the way

**The large site.** Its Score takes 22 core-s: profiles 5.5 (Gram matrices 2.1, products 1.6), the own fit and balancing 5.5, terms and sines 3.1, the other sums 4.2, reading 1 and fixed costs 1.5.
The interpreter's lock is held for about 12% of it. One kernel for the profiles might save 2. The rest needs fewer products a row, such as profiles from a sample, and that changes the estimator.

**The OMOP pair.** Of 17 core-s, the site's answers take 6, compiling 2.6, the coordinator's worker 2.5 and its node 2.2. Of the answers, the sparse steps are 1.6, the further outcomes' fits 0.7 and their scores 1.3.
No function has a tenth. The site also spends 2 core-s in the system, which may be the pages that it gives back between rounds. That was not tested.

**The burst.** Its sites are small, so they pay for searches and not for rows. Of 40 core-s, the panel's proposals take 6 to 10, each site's search for its own terms about 7, and checking and encoding 5. None of those was fused.
A tiny site takes about 40 ms a round, and a fifth of that is JSON. Keeping the compiled terms between rounds saved 7 to 10%.

## Threads

| Trial | One thread | Four |
|---|---|---|
| 20,000 rows | 1.15 core-s | 1.74 core-s, and no sooner |
| 440,000 rows | 7.5 s | 5.4 s |
| [Further outcomes side by side](paths/outcomes-on-threads.patch), reverted | 2.39 s, 2.39 core-s | 2.39 s, 3.80 core-s |

So a table gets threads from 100,000 rows or 5M values. That limit lies between the two trials, and was not tuned.

## One store, and one interface

`WorkStore` holds what a site may use again, in files and in 64 MB of memory. It replaces the memo, the table's cache and each module's own making of files.
Kept answers and compiled cohorts stay outside it. They are not only savings: a site must give the same answer again, and a study is pinned to its cohort.
A stage of the learner is now a function of one page, and `learner/site/stages.py` does the paging, threads and memory.

## Wrong guesses

- Fusing the main pass's remaining short calls gave nothing, and was reverted. So were padding the slots and batching the loads.
- Predicting a tile at a time was first twice as slow, as the lines lay a power of two apart. Eight streams at a time mended that.
- `trunc` lost the sign of -0.0, as it was written for `astype`. The comparison ignored the signs of zeros, so only a later division showed it.
- A closure that called itself held each page's predictions until the collector of cycles ran. Memory then grew with the rows, to 650 MiB at 8M in place of 375.
