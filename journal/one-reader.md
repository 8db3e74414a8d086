# One reader for flat and OMOP tables

## The problem

Flat tables were read by Arrow, and OMOP tables by SQL that DuckDB ran. Each decided zones, ids, quotes, gzip and a folder's files. Eight known bugs
were lessons that one had learned and the other had not, and `try_cast` made a blank of whatever it could not read.

## Options

| Option | Result |
|---|---|
| Mend the SQL, bug by bug | Not built. DuckDB does not see a Parquet column's zone at all, and its handling of gzip and quotes differs by release |
| Read every file through Arrow | Not built. A large site would copy all its tables for each cohort |
| Read through Arrow, but let DuckDB scan a Parquet file whose values need no interpreting | Chosen |

A part is plain if its types make a cast exact, or if one pass, remembered for that version of the file, shows that its floating-point or decimal ids are whole.
A seeded test saves one hospital in 20 mixtures of types, zones, formats and layouts, and gets one cohort, on the oldest and newest libraries.

## What it costs

Cohorts of 26 designs, at Eunomia and three synthetic hospitals, have the same bytes as in 0.5.0. At a hospital with 74 MB of CSV files, seven designs took 1.0 to 1.5 s of
processor time each, against 1.5 to 2.0 s. Arrow reads a file on one thread, so a site with many cores and large CSV files will wait longer. That was not measured.
Copies count against `disk_mb` while a cohort is built.

## Zones

A date is compared on its own clock, and two instants must subtract to the time that passed. The first design put a row's instants on one clock when the snapshot was made. It needed no change to any reader of
a table, but a tester showed that an unused column then moved summer midnights to the day before: 2,246 rows for 4,081. Now the snapshot keeps each instant's offset beside it, and formulas apply them.
Such a table is read twice. `predict` and the privacy budget still subtract clock times.

An OMOP date at one fixed hour in UTC may be a midnight further east. The first design assumed so, and moved dates that were stamped 09:00 in New York. Now they must be some real zone's midnights through
its changes of summer time. Where there is no such change, the hospital is asked for its `time_zone`. `journal/paths/one_clock_a_row.patch` brings back both first designs.

## Versions

Locking every PostgreSQL table before the snapshot was the first plan. `LOCK TABLE` refuses materialized views and foreign tables, a flat query's tables are not known in advance,
and the role may lack the right to tables that no study reads. So the read is checked at its end, while it still holds its locks: each locked table must have the file and the name that
the snapshot's catalogue gives it. A reload costs a second read. Another server's truncation cannot be seen so, and there a second transaction checks that no table has stopped being empty.

## Lasting faults

A half-copied file and a faulty one can have the same bytes. So a fault lasts only once the file has not changed for 30 seconds, and never if the file is plainly cut short.
A copy that stalls for longer within a row's last cell costs the site that study.
