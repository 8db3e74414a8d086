# An encoding that stands, and a cohort made of bits

Supersedes "Reading it back" in [the encoding's entry](encoding.md), and the shared columns of
[a site's cost](site-cost.md#work-that-is-no-longer-done).

## Requests that survive a missing site

The encoding came from whoever answered Profile. So one missing site changed every later request, and no stored
answer was reused. It can come from the registered profiles instead. Of 40 trials on Meridian's 40 sites, this many
gave the same Map request as with all sites:

| Encoding from | One site missing | Three missing |
|---|--:|--:|
| The cohort's Profile | 0 | 0 |
| The standing profiles, at 600,000 rows | 40 | 35 |
| The same, with the sizes of 60M rows | 40 | 40 |

The plan also holds the network's fitted rows, which are rounded to three bits for the same reason. Later requests
hold what particular sites found, so they repeat only if those sites answer again.

I meant it for every cohort. But codes are normal scores, and a cohort in a tail gets few of them. The worst case is a
cohort cut on the column that confounds and modifies the effect (`journal/paths/standing_for_all.py`; 18,000 cohort
rows, 16 paired draws). Root mean squared errors:

| Cohort's share | Headline: own | Standing | Effect curve: own | Standing |
|--:|--:|--:|--:|--:|
| 82% | 0.022 | 0.025 | 0.050 | 0.054 |
| 55% | 0.020 | 0.021 | 0.056 | 0.068 |
| 20% | 0.021 | 0.017 | 0.052 | 0.205 |
| 2% | 0.020 | 0.019 | 0.049 | 0.264 |

The headline does not care, since the search finds its own scale. The effect basis is fixed, and does. So the standing
encoding serves a cohort that surely holds half of the rows, if its thresholds on covariates keep 80%. Any other
cohort is described in Profile as before, and loses nothing.

Profile stays as a round, with counts only: 535 bytes a site instead of 26,000. It gives the plan true sizes, and keeps
offline sites out of Map and Fit.

A registration can lag behind a replaced table, and the digest would then depend on timing. So a site registers a new
table before it answers Profile, and the coordinator takes the encoding when that round closes.

## A site's cost

I expected the standing encoding to be what lets a site keep its codes. It is not needed for that. A column is kept as
each row's place among its distinct values, so any encoding is a table of a few hundred entries. The old design did that
too, from the second study on, but around it everything was bytes and floats, counted twice and packed row by row.

| Change | What it replaced |
|---|---|
| Conditions and flags as bits; the census is ANDs and bit counts | Two passes that built masks and float outcomes |
| A patient's first row by one long addition, whose carry runs through the rows outside the cohort | Reading all keys three times |
| One kernel takes the cohort's bits from all masks | Unpacking, choosing and packing each |
| Places of one byte where a column has at most 256 values, text too; one kernel chooses and looks up | Two bytes; two kernels and a call for each column |
| No codes are spilled for a dense cohort | 800,000 rows written and read back |
| Registration lists the columns as it counts them | A separate pass, and a dear second study |

Core-seconds at 8M rows, as medians of three alternating runs on a machine with twice as many tasks as cores. "Before"
already has checked reads and the checks on coding. The changes were timed together, and gave the same bytes.

| Step | Whole table: before | After | A 10% cohort: before | After |
|---|--:|--:|--:|--:|
| Profile | 0.20 | 0.02 | 0.18 | 0.09 |
| Encoding | 1.31 | 0.15 | 0.90 | 0.29 |
| Reading every row once | 1.02 | 0.48 | 0.09 | 0.06 |

The quietest run of the whole table took 0.02, 0.14 and 0.24, and the worst 0.04, 0.26 and 0.61. The floors are about 0.1
for the first two together, and 0.06 for the last. The look-ups are 0.1 of that. AVX-512 does those of single bytes by permutations, which took the
kernel from 0.19 to 0.11 in two unpaired runs. A 10% cohort is not in proportion: its rows are scattered, so every place is still read and
checked, and then its codes are spilled, since the models read them many times.

A file for each of 1,000 flags took 3.2 of the 4.8 s in which a table of 200,000 rows was profiled, so a table under a
million rows packs its stored flags afresh.

My first version held each mask for the whole table. It was simpler, but memory grew by 2.4 bytes a row.
