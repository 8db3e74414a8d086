# One canonical row order, made once for each table

How the sort was later made quick, and the snapshot small, is in [reading tables](reading-tables.md) and
[the cold path](cold-path.md). Dates are [no longer text](misread-sources.md).

## The problem

Four requirements pull on how a site reads its rows. Folds and subsamples may not depend on a row's position.
A study pins one version of the table. One patient's admissions need a clustered variance in bounded memory.
And the same rows must give the same digest from Parquet, CSV, SAS or SQL.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Stream the source file in every round | The prototype read 8M rows of Parquet in 5.5 s a pass on two cores, and pyarrow's defaults peaked at 2,224 MiB. A file can change between rounds | No |
| Spill in file order, and filter by hash for each subsample | Each subsample costs a full scan, and a clustered variance needs a table of all patients | No; not built |
| DuckDB's external sort | The prototype's DuckDB read alone took 8.2 s and 802 MiB, and its hash is not promised to stay the same | No; not built |
| Sort once by a hash of the patient, in two out-of-core passes | 249 MiB at 800,000 rows and 256 MiB at 8M | Chosen |

After the sort, any prefix is a uniform sample of patients, a patient's rows are adjacent, and everything above the
table is free of the file's order without having to think about it. A snapshot's version is the hash of its
files, so "this form gives the same rows" is one comparison in a test. Snapshots are
checked against that hash on first use, and rebuilt if damaged. At first they were not synced, which was
[a mistake](outside-check.md#large-sites-and-their-caches).

## What we got wrong, or nearly

- **A content hash alone is not a safe key.** With no identifier and a few flag columns, all rows with the same
  covariates, arm *and outcome* share a hash and so a fold. Cross-fitting would then train on one outcome and score
  the other. Equal rows are now numbered, which is still independent of order because they are interchangeable.
- **Keeping every number as given is not exact.** A 32-bit 1.1 widens to 1.10000002, so `creatinine > 1.1` held for
  it, while the CSV export of the same file said it did not. Recovering the shortest decimal costs several passes
  over each value. We round everything below 2^24 to single precision instead, constants in conditions too. The price
  is that 79.999999 counts as 80.
- **We expected a clean set of CSV tests to be enough.** Rewriting one sample in 69 ways found five silent misreads:
  decomposed accents, identifiers saved as `12.0`, a `Total` row read as a patient, `Patient ID` read as an ordinary
  column, and day-first dates compared letter by letter with an ISO date. Each now gives the clean result or a message.
- **One bad column must not stop a site.** Real extracts carry free text and timestamps that no study uses. An
  ambiguous column is set aside with its reason. Reading it as text would have been silent, and wrong: one `<0.1`
  would turn a lab value into hundreds of rare categories, and the confounder would go unadjusted.

## What the libraries let through

We had assumed that a format's own reader fails on a bad file. Some seventy small odd files, each read through the
snapshot builder, showed where it does not. None of these gave an error.

| Input | What happened | Now |
|---|---|---|
| An unclosed quote in a CSV file's last column | Arrow ran it to the end of the file: 501 rows of 5,501 | Refused. Such a cell has a row's separators for each line break |
| `missing = ["999"]` | Honoured in CSV text, but not for `999.0` nor in Parquet | Applied to numbers too, and never to the identifier |
| A date saved by pandas as a timestamp | Its text sorted after the date, so `<= '2024-12-31'` lost that day | Midnight is written as its date |
| Bytes, and durations | Became categories such as `4d` | Set aside, with the remedy |
| A changed Parquet page that has a checksum | Arrow checks only when asked | Asked |
| A Delta folder | Replaced files were read beside current ones | Refused |
| A cut SAS transport file | 134,117 rows of 140,000 | Refused, unless the cut falls on an 80-byte boundary |
| PostgreSQL's NUMERIC under Arrow 17 | Categories; found by installing every dependency at its floor | The floor is 18 |

Banning line breaks in cells would have been simpler for the first, but extracts with notes have them. Python's strict
`csv` reader would have meant one more pass over every file.
