# A coordinator's memory was still rising after 4,000 studies

**Found by** the project's benchmark, and recorded in 0.3.0 at 7 kB a study, with no cause.

**The cause** is two bounded caches that fill slowly, and the list of studies. We ran 2,800 distinct studies on two sites and one coordinator, under `tracemalloc`, and asked SQLite and `malloc` for their totals after each 400.

| What grew | For each study | Until |
|---|--:|---|
| SQLite's page cache | 10.3 kB | 17.6 MB, between 1,600 and 2,000 studies. A ledger alone levelled off there too, up to 80,000 records |
| The cache of look-ups in `services/studies.py` | 1.7 kB | Its limit of 8 MiB, which we reckon at 3,600 such studies, and did not reach |
| The rest of Python's heap, with `LedgerCache.lines` and the archive's ids | 0.7 kB | Never |

From 2,000 to 2,800 studies `malloc` had 2.4 kB a study more in use, which the last two rows account for. The resident size went 354, 362 and 345 MiB, with the tracing, so its slope over a few hundred studies is mostly the allocator's.

**No fix.** What does not level off is about 7 MB a year at 200 studies a week, and listings need most of it. We did not run the 0.3.0 benchmark again, so we cannot divide its 7 kB among these.

**Measured again,** by line under `tracemalloc`, after each 500 of 2,000 studies on two sites. The list of studies and the archive's ids took about 0.5 kB a study. Every other line
that grew by over 0.03 kB a study belongs to a bounded cache. One looked like a leak of 1.8 kB a study in aiohttp's parser, and is the cache of checked marks, which ends at 4,096 of 0.9 kB. The run reached neither that limit nor that of the look-ups.
