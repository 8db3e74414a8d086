# Short passes, two threads, and a small run's timeline

This supersedes what [cheaper planning rounds](quick-planning.md) says of a second thread in Map, and what [listed columns](listed-columns.md) says of wide tables.

## The problem

`fedeffect run` was 1.9 and 5.9 times as quick as DoubleML at 80,000 and 800,000 rows, for aims of 3 and 10. A warm study of 20,000 rows had gained 1.4 times on 0.2.0, for an aim of 2. And a table of
1,000 columns had become slower to read. **The wide table is mended. The other three aims are still missed.** No change here alters a bit of a request, a summary or a snapshot's version.

Times are from a shared Zen 5 virtual machine at a load of 15 to 60 on 32 cores. Two threads can be judged only when two cores are free, so trust the pairs, and no ratio under 1.1.

## The timeline

One run of 80,000 rows on two cores, with AVX-512, before these changes.

| Ends at, s | On the critical path | The other core |
|--:|---|---|
| 0.2 | Python, click and NumPy load | Idle |
| 1.1 | The launcher loads the client and the estimator, and makes keys | Reads the table, until 0.7 |
| 1.3 | It loads the site's code, and Arrow | The coordinator starts |
| 1.7 | The site profiles its table, and registers | The same, on a second thread |
| 1.8 | Submission, and the Profile round | Idle |
| 3.1 | Map | Idle |
| 3.4 | Score | A fifth busy |
| 3.6 | Combining and publishing | Idle |
| 3.75 | Stopping, and Python's exit | Idle |

At 800,000 rows with AVX2, Map took 3.8 of 8.1 s. So the second core in Map was the largest thing to be had.

## Threads are dear when work is short

Two costs were hidden in every pass. Each pass made its own pool, and Map's 179 new threads took 0.38 s to start. And NumPy lets go of the interpreter in
nearly every call, so two threads of short calls keep putting each other to sleep. The first cost could be removed. The second decides where a second thread is worth having.

Map's seconds, as wall time (core-seconds), the medians of four alternating runs:

| | 800,000 rows, AVX2 | 80,000, AVX2 | 80,000, AVX-512 |
|---|---|---|---|
| One thread | 3.75 (3.76) | 1.54 (1.54) | 1.04 (1.04) |
| Two, with a new pool for each pass | 3.21 (4.49) | 1.44 (1.89) | 1.09 (1.38) |
| **Two, kept between passes** | 3.04 (4.38) | 1.36 (1.78) | 1.00 (1.27) |
| In a second series, pinned: one thread | 3.48 (3.48) | 1.48 (1.48) | 0.98 (0.98) |
| Two, kept | 3.06 (3.78) | 1.19 (1.56) | 0.98 (1.21) |
| **That, and directions sought beside the screen** | 2.59 (3.74) | 1.18 (1.49) | 1.00 (1.26) |

So Map is up to a quarter quicker, for up to 30% more core-seconds. A site gives up its second thread while another task wants the cores, so a busy one does not pay that. Peak memory did not rise, with 50 covariates or 1,000.
Kept threads also took Score at 80,000 rows from 0.32 s to 0.27 with AVX-512, and left it as it was with AVX2.

| Other changes | By itself |
|---|---|
| Register a table of under a million rows on one thread | 0.23 s to 0.14 at 80,000 rows, and 0.36 to 0.28 at 800,000, in two pairs. We did not find where two threads begin to win |
| Load Arrow only when a table must be read | 0.11 s of 0.90 off the launcher's imports, by `-X importtime` |
| Hash each atom once in compiling a map. A direction's hash takes all its weights | 77 ms to 42, over a study's 40 maps |

## Wide tables

Seconds on two threads, as wall time (core-seconds), the medians of three alternating runs:

| 1,000 columns | Parquet, 100,000 rows | CSV, 40,000 rows |
|---|---|---|
| 0.2.0 | 0.87 (1.16) | 9.9 (13.1) |
| Before | 1.14 (1.46) | 11.0 (14.3) |
| A flag's first 32 kB stay in memory, and have no file | 0.96 (1.29) | 7.3 (10.3) |
| **That, and many short columns go to one thread** | 0.77 (0.80) | 4.3 (5.4) |
| No pool at all | 0.51 (0.46) | 4.3 (4.2) |

We had blamed the numbering of values, but these columns are nearly all flags. The cost was in making 1,000 files, and in the threads. The last row would need the table's length before the pool is made, which a CSV file
does not give. At 300,000 rows one thread still wins, so the rule holds up to one piece of 524,288. There the read went from 1.70 s (2.28) to 1.61 (1.77), and 0.2.0 takes 1.42 (1.91).

## Result

How many times quicker a whole `fedeffect run` became, on two pinned cores: the median and range of alternating pairs, 13 at 80,000 rows and 7 at 800,000. From 20 to 130 other threads were
running, so the second core was often taken, and the ranges are wide.

| Rows | AVX-512 | AVX2 |
|--:|---|---|
| 80,000 | 1.04 (0.75-1.46) | 1.17 (0.69-1.70) |
| 800,000 | 1.17 (1.08-1.44) | 1.08 (0.90-1.43) |

The aims needed 1.6 and 1.7. That load slowed DoubleML's threads by up to ten times, so we give no ratio to it from this machine.

## What is left

- **A small run has no large piece left.** Imports are 0.8 s, of which no package is over an eighth, and Map is about 1 s. The aim would need both halved: a smaller search, which costs accuracy, or code that is already loaded.
- **Map keeps 1.2 to 1.45 cores busy.** Its refits, its ranking and the training of directions are chains of short steps.
- **A warm study of 20,000 rows** has a flat profile: curvature 13%, factors 7%, the count of small cells 12%, and nothing else over 7%. We could measure no gain there beyond the 8 ms or so in compiling.
- **With `features = 4000`** the coordinator remakes and factors the same two matrices of 2,000 by 2,000 at each turn, for 0.3 to 1 s. Keeping them would hold 64 MB for each such study.
