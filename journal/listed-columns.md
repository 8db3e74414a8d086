# From the file to the first round: listed columns, a kept registration and a head start

This continues [the cold path](cold-path.md). [A later entry](small-runs.md) wins back what it costs a wide table. Half of a cold 8M-row run passed before its first round, and a restarted site paid for its registration again.

**Every figure is from a shared Zen 5 virtual machine at a load of 15 to 140 on 32 cores.** One command's time varied by a quarter, so trust the pairs.

## The floor

For 8M rows of 67 columns, in core-seconds. The first two columns are one alternate pair of runs, and the last is an estimate.

| Step | Before | After | Floor |
|---|--:|--:|---|
| Decode and write | 7.6 | 5.9 | 3.1, which is Arrow's decoding alone, measured |
| Renumber, and bundle the flags | 0.4 | 0.8 | 0, if it were done in the sort |
| Sort | 2.7 | 2.0 | 0.6: two fetches for each value, and sorting the keys |
| Checksums and sync | 0.7 | 0.3 | 0.1 |
| Descriptions and tallies | 1.9 | 0.5 | 0.1 |
| Pairs | 2.9 | 1.5 | 0.3: 9 billion words, eight at a time |
| In all | 16.2 | 11.0 | 4.2 |

## Listed columns

A measurement is recorded to a fixed precision, so 18 columns of single-precision numbers had 19 to 952 different values each. Registration read them back, numbered
the values, and wrote a second file of places for studies to use. Now the reader numbers them as they arrive, and the snapshot *is* that file. The manifest has the values and their counts.
So a tally needs no pass over the rows, and an indicator is a range of places. What a site writes fell from 1,005 MiB to 402.

The same rows must give the same version from any file. So the places are renumbered in the values' order, and the choice depends only on the rows: at least 50,000 of them, which is when
studies begin to use places, and at most 4,096 values, which keeps a column's entry in the manifest under 90 kB. Columns of single bytes need only their counts.

| Change | By itself | Kept |
|---|---|---|
| Listed columns | 14.5, 15.2 and 14.5 core-seconds to 11.9, 11.5 and 11.9, with the next two rows. Nearly all of the reader's gain is in the kernel's new pages: 2.3 to 0.5 | Yes |
| Indicators as ranges of places, and counts from the manifest | Tallies: 0.94 to 0.45 | Yes |
| Count pairs with AVX-512's bit count, four masks by four | The kernel: 1.3 to 0.4. AVX2 is as it was | Yes |
| Keep the registration among the common files | A restart: 2.8 core-seconds to 0.07 at 8M rows, and 2.9 to 0.2 for 1,000 columns | Yes |
| Sync nothing in `run`'s own home, and ask for readiness when a site logs | 0.07 to 0.4 s of waiting by the timeline, but lost in the noise of whole runs | Yes |
| Read the largest table in a child while `run` imports | To the first round: 2.06 s to 1.77 at 80,000 rows, and 2.88 to 2.26 at 800,000 | Yes |
| The system's allocator for Arrow | None, and a CSV file's peak rose from 410 MiB to 750 | No |
| A C kernel for the sort's fetches | 19 to 30 ms a column, against NumPy's 22 to 30 | No |
| Pieces of 131,072 rows, not 524,288 | Arrow alone is a fifth quicker, but two threads take a quarter longer | No |
| Pieces of 2M rows | No gain, and 40 MiB more | No |
| Fill a text column's nulls in NumPy | 57 ms for such a column, which is not worth the code | No |

**A wrong guess.** A profile put 17% in clearing new pages, and one run with another allocator was two core-seconds quicker. I blamed Arrow's. Four more pairs showed no
difference: the pages were the page cache's, and that run had been lucky.

**What it costs.** A table of 100,000 rows and 1,000 columns takes 3.4 core-seconds to read, against 2.3, for numbering that its first study would otherwise do. Raw floats take
the same as before (2.2 against 1.7, within a range of 1.6 to 3.0), and so does CSV: 5 core-seconds for 800,000 rows, spread over Arrow's parsing, checking and hashing of each cell.
At a load of 135, reading the 8M rows showed no gain in three pairs, and registering took 2.2 against 4.2.

## Seconds to the first round of `fedeffect run`

On two cores, taking turns, at a load of about 40. The median and range of five, or of three at 8M rows.

| Rows | Before | After |
|--:|---|---|
| 80,000 | 2.40 (1.73-2.60) | 1.77 (1.70-1.89) |
| 800,000 | 3.11 (2.93-3.52) | 2.26 (2.08-2.72) |
| 8M | 12.1 (11.0-12.2) | 8.6 (8.3-9.5) |

The aims of 5 s at 8M rows, and 1 s of fixed cost, were both missed on this machine. About 1.2 s is imports, spread over a thousand modules, of which a site needs most. At 8M rows, Arrow's decoding and widening
back into places is half of what is left. Arrow hands over a dictionary's indices only for text, so that half needs a Parquet decoder of our own. I did not build one: a second reader of the commonest format is a
likely source of wrong numbers, and its 40,000 page headers would be parsed in Python.

## SAS data sets

pyreadstat reaches a row by reading every page before it, so reading in batches was quadratic: 2.2 s for 100,000 rows, and 17.4 for 400,000. Each batch now gets a view of the file without
the pages that it cannot need, and 400,000 rows take 8 s, as the same rows from Stata do. A page is left out only if it plainly holds nothing but live rows, compressed or not. So a page that we
do not understand costs time, and never a row. Files of 32 and 64 bits, plain and compressed, all written by ReadStat, gave the same version as before. No file written by SAS itself was at hand.
