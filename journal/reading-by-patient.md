# Reading a store by patient, on threads

This follows [the event store](event-store.md), and replaces its account of checksums, threads and sorting.

## The problem

At 8M patients a cohort took 24 to 75 s to compile, on 1.2 of 8 cores ([where the time goes](where-the-time-goes.md)). The profile blamed the search for outages, which was a wrong lead.
That search is only the first to touch the exposed patients' records, and its cost was reading *every* page's codes and days to find them. A cohort of 3,949 among 4M patients took 4.7 s, of which 1.6 was that, and 1.6 two searches of the drugs.
Each page cost about 40 calls of Python, and each 32 kB another for its checksum, so threads only waited for the interpreter.

All timings are from four cores of a 32-core virtual machine under a load of 35 to 90, whose host also took up to a fifth of the time. They are single runs unless they say otherwise.
`python -m benchmarks.speed.omop.store` repeats them. Every cohort and survey named here has the version that it had before.

## The limits

| On this machine | |
|---|---|
| A read of 520 bytes from a cached file | 0.94 µs |
| Reading in 64 kB | 3.9 GB/s, so a call costs as much as 3.5 kB |
| So the codes and days of 80,000 patients, in four tables | 0.6 core-s; it takes 0.75 |
| Searching the drugs' codes at 8M patients, 1.1 GB | 0.3 core-s; it takes about 0.45 |
| Arrow's decoding of 1M patients' Parquet | 4.6 core-s; loading takes 11 to 14 |

## The design

- **Blocks of 512 bytes carry their own checksums** (`blocks.py`). One call of C takes any ranges of rows of a column in 16 pages, joins reads that lie close, and checks only the blocks that it uses. The index no longer holds checksums, only each column's hash, which seeds them.
- **A search never copies the codes.** `find_cells` checks and tests each block in the buffer that it was read into. Days, keys and other fields are then read for the rows that it found.
- **Work goes to threads a million rows at a time** (`Engine.ahead`, `Tables.each`), with the counting that follows the reading. Results come back in order.
- **The census merges each table's findings as they come.** It had asked every table for one span of people at a time, and so read the deaths' million keys again for each span.
- **The survey takes a few thousand people at a time through all tables,** so it sorts and spills nothing.

## What each step gained

| 4M patients, four threads: s; core-s | First cohort, of 80,703 | Another pair, of 3,949 |
|---|---|---|
| Before | 9.8; 10.6 | 4.7; 4.8 |
| Blocks and threads | 6.9; 11.3 | 2.3; 3.7 |
| Searches in one call, and the merged census | 3.2; 7.6 | 1.3; 2.3 |

The first step made the searches *dearer*, since it copied each page's codes out and then picked from them on another thread. The reading of the exposed fell from 1.6 core-s to 0.3 for the small cohort, and from 2.0 to 1.05 for the large.
At 1M patients, where 6.7% are exposed and the reads run together, it gained no core-seconds at all. Later trimming of the picks, the deaths and the merging of periods was each lost in the noise.

| Loading 1M patients, core-s | Before | After |
|---|--:|--:|
| Numbering concepts: no lock, no branch and no widening | 2.0 | 1.2 |
| Listing a column's values by the same table, in place of Arrow's | 1.3 | 0.9 |
| Extremes by NumPy, in place of Arrow | 1.3 | 0.6 |
| Comparing parts only if their people can overlap | 1.5 | 0.1 |
| All of it, with batches of 131,072, 262,144 and 524,288 rows | | 17, 15 and 13 |

With one file for each table, a spare thread reads ahead and another writes: 10.6 s became 6.4. CSV files gained less, 6.7 s to 5.2 for 20M rows, and still cost about eight times what Parquet does.

## The result

Three runs of each, taking turns: the median, with the worst in brackets.

| | Before, s | After, s | Before, core-s | After, core-s |
|---|---|---|---|---|
| 1M: loading | 8.3 (11.6) | 4.9 (5.7) | 19.6 (22.8) | 14.3 (14.4) |
| 1M: the survey | 3.0 (3.6) | 1.3 (1.3) | 3.1 (3.7) | 3.1 (3.4) |
| 1M: a first cohort of 67,281, with 80 outcomes | 3.5 (3.7) | 1.9 (2.1) | 4.2 (4.3) | 3.8 (3.8) |
| 1M: another pair, of 49,948 | 2.9 (3.0) | 1.5 (1.7) | 3.3 (3.4) | 2.7 (2.9) |
| 4M: a first cohort of 80,703 | 11.8 (12.0) | 4.3 (4.5) | 11.6 (11.8) | 8.2 (8.3) |
| 4M: another pair, of 3,949 | 5.6 (6.0) | 1.5 (1.7) | 5.2 (5.3) | 2.1 (2.3) |
| 4M: admissions, 135,899 | 10.0 (10.9) | 4.2 (4.9) | 10.0 (10.1) | 7.3 (7.4) |

At 8M patients a first cohort of 161,282 took 4.4 s and 11.8 core-s, the same again 3.3 and 7.9, and a pair of 7,917 took 1.3 and 2.7. The peak was 1.1 GiB.
That site loaded in 48 s and 115 core-s, into 13 GB. The refresh and the node together held 764 MiB, and the node answered nine dry runs from its old store meanwhile, in 1.0 to 2.8 s each.
With the store out of the cache, the first cohort at 4M took 6.7 s for 16. That disk is virtual and quick. **A disk that seeks was not tried,** and would suit these reads badly.

An export in the order of dates took 145 core-s and 98 s before, and takes 65 and 24. Each range of keys is now read from all runs in one call.
NumPy's sort of whole words, with the row in the low bits, took 58 ns a key on this processor, and made that load 88 to 95 core-s. A radix sort in C takes 23.

## What stands in the way

The goal of 2 core-seconds at 1M patients is **missed**. Of 4.3 on one thread, for 80,703 among 4M:

| | Core-s |
|---|--:|
| DuckDB: 115 statements, the largest 0.14. About 0.55 does not shrink with the cohort | 1.35 |
| The exposed patients' codes and days | 0.75 |
| Picking, and the three counts | 0.5 |
| Finding their keys in each page | 0.3 |
| Ancestors | 0.25 |
| Other fields | 0.25 |
| The search for the arms | 0.2 |

Only the keys and the search grow with the hospital: 0.11 core-s for each million patients, where it was 1.1. A set's first census adds up to 0.5 for each million.
Storing a code and its day in one cell would save about 0.35, and nothing else is over a twentieth.

## Options that lost

- **An index from codes to patients.** It would save the search's 0.05 core-s a million, and cost about 1.5 to build and half as much disk again. Eighty outcomes have so many codes that their lists would take as many reads as the search does. Not built.
- **Outages found at loading.** The search compares a cohort's own patients, so it would give other cohorts. It costs 0.1 core-s once their records are in memory.
- **One cohort for all studies of a pair and the same outcomes.** The main outcome decides which outages end follow-up, and which doubts count. Not built.
- **Mapped files,** as before: a failing disk would kill the node.
- **Splitting one Parquet file among threads.** A patient who straddles two pieces would force the whole table to be merged. Not built.

## Faults on the way

- A page's list of values had no bound. With many pages read at once, measurements of full precision could have taken 8 MB for each. A column with over 32,768 values is now stored plain.
- A cohort of a few patients who have most of the records, as in intensive care, would have read 64 pages' worth at once. It is now 16.
- A table that Arrow's rows *created* was hidden by a temporary one of the same name. `Engine.append` now tries to insert first, which still halves its 4 ms.

## Starting

`fedeffect run` spent 1.7 to 2.5 s importing before any site began to load. It now forks first, and the largest OMOP sites load and survey in that time, into a folder that each site takes over.
In three pairs, the README's study on four cores reached its queue in 3.3, 4.2 and 4.1 s, for 4.1, 4.9 and 4.9. The imports are spread over 1,370 modules, of which a site needs four fifths, so no reordering would save over a tenth of them.

## The outside cases

All 21 of `open-records` passed on seeds 1 to 3, and so did their controls. The other folders ran on seed 1, without controls.

| Folder | As written | The rest |
|---|---|---|
| `tables` | 25 of 28 | Two change their source with no `site refresh`, and two cannot set up their database under pandas 3. One is in both pairs. All three passed in a copy with [those edits](refresh.md) |
| `reading` | 32 of 37 | All five passed in a copy with `site refresh` |
| `stops` | 24 of 25 | In `series_freezes_coordinators` a read took 5.7 s, for a limit of 5, while four cases shared four cores at a load of 110. Alone its slowest took 0.8 s, and 0.9 before this work. It reads no OMOP table |

R23 stays open. A next quarter that repeats most rows has the bytes of a second export, and a corrected backup those of a missing part, so only the hospital can say which it is.

This work added 23 kB of Python, and deleted no check. The store had made none needless that we could find.
