# A store of events, in the order of patients

[Reading by patient](reading-by-patient.md) has since replaced its checksums, its sorting and its single thread.

## The problem

Compiling a cohort was the largest part of an OMOP study's cost, and of the tail of its wait. The site's copy of its tables was Parquet, and DuckDB scanned it about four times for each study.
At 1M patients and 311M events, a cohort of 67,000 with 80 outcomes and its account took 57 core-seconds. Extracts helped only from the third study of a drug.

The goals were 20 core-seconds to load that site, 2 for the cohort, and 8M patients within `memory_mb = 2048`, with the same bits.

All timings here are from a 32-core virtual machine under a load of 20 to 60, where the same run varies by a third. They are single runs unless they say otherwise. `python -m benchmarks.speed.omop.store` repeats them.

## The design

| File in `data/omop/` | Job |
|---|---|
| `pages.py` | A page has about a million rows, and all the rows of its keys. Each column is the narrowest array that holds it: an offset from its least value, or a place in a short list. A constant takes no room, nor does an id that counts up |
| `codings.py` | A record's concept and source concept are one code, of two bytes while a table has under 65,536 pairs |
| `sorting.py` | Sorts each million rows as they come, and writes them as a page. If no two pages share a patient, the table is done. If not, they are merged, 256 at a time |
| `derived.py` | What depends on no study: each code's standard concepts, their ancestors, days for unknown, orphans, kinds of visit, the people |
| `tables.py` | The one reader. `picks` gives arrays, and `read` copies the few rows that criteria need to DuckDB |

The vocabulary is in the same pages, by its first column, so a set's descendants are a few reads whatever its size. Of `concept_relationship`, only the mappings are kept.

Criteria stay in SQL. The four passes over all of a cohort's records, or all of the database's, left it: the census of sets, the witnesses of outages, unmapped periods, and the covariates. Each is a C loop in `exact/c/events.h`, defined by the NumPy beside its call.
The exposed patients' codes and days are kept in memory after their first reading, at four bytes a record, so the later passes read no file. The census of a set is kept for all studies of the store, which is what a screen's pairs share.

## What each step gained

| Core-seconds, 1M patients | Loading | Survey | Cohort of 80 outcomes |
|---|--:|--:|--:|
| Parquet and DuckDB | 44 | 20 | 57 |
| Pages, with one C loop to pick rows, and NumPy for the rest | 29 | 4.0 | 13 |
| C for the four passes; the exposed kept in memory; no sort of histories; no widening of ids at loading | 21 | 1.7 | 4.6 |
| Marks in place of dependent stores; one query for late deaths in place of six; rough dates sought only where they are common | 18 | | 3.2 to 3.7 |

The cohort's figures are for one thread, after the second row. Within the third row, the census went from 3.4 to 0.8, the witnesses from 2.1 to 0.8, the covariates from 2.6 to 0.8 and unmapped periods from 1.0 to 0.2.
The sort of histories alone had been 1.1: records come in the order of ids and leave in that of rows, and moving each patient's stretch whole takes 0.05.

## The result

These are three runs of each, taking turns, on four threads and under a load of 45 to 75. The survey had meanwhile come to sample more people.

| Core-seconds | Before | After | Goal |
|---|---|---|---|
| Loading | 42.0, 40.1, 41.4 | 20.5, 23.7, 23.4 | 20: **missed** under this load; 17.7 once, under a load of 20 |
| The survey | 15.8, 17.1, 21.1 | 3.2, 3.1, 4.1 | |
| A cohort of 80 outcomes | 45.6, 55.3, 54.5 | 5.5, 3.8, 5.5 | 2: **missed** |
| The same outcomes, other drugs | 44.8, 50.4, 54.7 | 3.2, 3.7, 4.0 | |
| On treatment | 46.7, 47.8, 53.5 | 4.3, 3.8, 3.5 | |
| Admissions | 48.6, 46.1, 48.7 | 3.3, 3.3, 2.8 | |

The earlier code ran without its extracts and kept counts, which made a screen's later pairs cheaper than this. The first cohort took 14 to 17 s, and now takes 3.3 to 4.7. The copy grew from 1.28 GB to 1.63. No idle machine was measured.

## What stands in the way of 2

| Of one run of 3.2 core-seconds | |
|---|--:|
| DuckDB: about 110 statements over at most 600,000 rows, the largest 0.09 | 1.0 |
| Picking rows: 270M codes for the census, 75M for the arms, and the exposed's | 0.45 |
| Reading and checking 2.3 GB | 0.45 |
| The other C loops, of which ancestors are 0.16 | 0.5 |
| Python and NumPy between them, over 1,500 pages | 0.6 |
| Opening DuckDB, and writing 63 MB | 0.2 |

Memory alone would allow about 0.15: 2.3 GB at 26 GB/s, and the writing. The profile is flat, so no one change gains over a tenth. The largest that are left are to put periods and day 0 in NumPy, which would write those rules twice, and an index from concepts to patients, which a prototype put at 0.9 GB more.
About 1.1 core-seconds for each million patients does not depend on the cohort, so a small cohort at 8M patients still costs about 10.

## Options that lost

- **Threads.** [They read and picked pages ahead of the one that used them](paths/store-threads.patch). Four took 4.9 to 6.1 core-seconds for 3.2 to 3.7, and no less time. A page is about a millisecond's work between some 30 hand-overs of the interpreter's lock, and the run had 45,000 switches.
  Even bare reads were slower on four threads, 0.37 s for 0.27, so this machine's waking may be to blame. Try the patch on an idle one. Otherwise the checksum must move into C, so that one call can take many pages.
- **The order of patients' hashes,** which is that of a cohort's rows. Histories would need no moving, but every export would need a sort. Not built.
- **Sorting each patient's records by day.** Only the witnesses would gain, and their loop marks days in a table. Not built.
- **Mapped files.** They save a copy, but a failing disk then kills the node. Not built.
- **Monthly counts at loading, for outages.** The search compares a cohort's own patients at the same stage, so such counts would give other cohorts.
- **A dictionary of concepts for each page.** Each slice of a merge would have to read it. With one for the table, codes depend on which thread came first. So two loads of the same files may have different versions, which costs a cohort's compiling and changes no answer.

## The hard cases

| | Loading, core-s | Peak MiB | Store | Cohort, core-s |
|---|--:|--:|--:|--:|
| 1M patients, in their order | 18 to 24 | 683 | 1.63 GB | 3.2 to 5.5 |
| The same, in the order of dates | 92 | 660 | 2.87 GB | 4.6 |
| In their order, with 10M concepts, 80M ancestors and 50M relationships, all shuffled | 71 | 734 | 2.22 GB | 4.5 |
| 8M patients with a quarter of the events; a cohort of 440,000 | 74 to 86 | 718 | 3.72 GB | 12, in 1,135 MiB |

The second and third together first took 196. Sorting a million keys by comparing took 54 ms, and two passes of NumPy's radix sort take about 15. Permuting Arrow's wide columns cost as much again, so they are now narrowed first.
**An export in the order of dates takes twice what the Parquet copy of an ordered one did.** One study repays that. Its store is larger because its records' ids no longer count up.

During the last of these loads, a running site answered 28 dry runs from its old store, in 1.5 to 2.4 s each, and the 29th from the new one. The full 8M site was not loaded here, for want of disk.

## Faults on the way

- **A rare drug took 1.2 GB.** The few rows picked from a page were a view of room for all of it, and Arrow kept 400 such views. It showed only at 8M patients.
- A site of a flat table came to import Arrow, through the store's index.
- The extracts' folder was emptied only by the code that was deleted, so an upgraded site would have kept those records for good.
- The census first took 65,536 people at a time, which has no bound where each has thousands of records. It now goes by pages.
- A store that a compilation still held was skipped once, and then never pruned.

## Evidence

Twelve test files of the commit before this work compiled 338 cohorts, from spoilt, random and hand-made tables and from Eunomia. Each was recorded with its tables, and compiled again here. All had the same version, which covers every column, history and doubt.
So have the benchmark's four cohorts and its survey, in all of the first three forms above. The replay also caught a regression in other work.

Of the outside folders `open-records`, `tables`, `reading` and `stops`, 103 cases passed on seed 1, without their controls. The nine that wait for `site refresh` were left out.
`postgres_reload_empties_table` fails as it sets up its own database, as it did before.

A patient with more rows in one table than a thread may hold, which is about a million, has several pages. That patient's days may then count twice among the witnesses.

The store's Python is about 45 kB more than what it replaced, where it was meant to be less. DuckDB had done the sorting, spilling and grouping.

## Other sources

A reader only gives Arrow's batches, so each new source is a short file.

- **A Delta table** is represented by its latest commit, as if that were its one file. Stamps, checksums and the manifest then work unchanged.
- **A DuckDB file** is watched with its log, since a change may be only there.
- **ADBC and ODBC** have no checksum that a server computes, and reading a warehouse again for each study costs money. So they require `max_age_hours`. A lost copy is rebuilt only if the rows that are read have the manifest's checksum.

Eunomia gave the same cohort from CSV files, from a DuckDB file and from SQLite through ADBC. PostgreSQL's ADBC driver 1.8 lists no tables in a schema that 1.13 does, which the site reports as having no table `person`.
