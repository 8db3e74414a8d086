# One reader for every database

## The problem

0.7.0 had four readers: flat and OMOP for `postgres`, and flat and OMOP for everything else. Only the first knew how drivers misread
PostgreSQL's types, and even the OMOP one had a second, shorter list of casts. A review reached one server by three routes, and got
nine different faults ([types](bugs/drivers-misread-postgres-types.md), [tables](bugs/odbc-misses-materialized-views.md),
[memory](bugs/odbc-holds-the-whole-table.md)).

## What was weighed

| Option | Finding |
|---|---|
| Mend each driver's output in the client | Not enough. By ODBC both infinite dates are today, or `0000-00-00` as text, so the sign is gone before the client sees it |
| Fetch everything as text by ODBC | Failed on SQLite. The buffer has the column's stated width, and 12345678901234 did not fit an `INTEGER`'s |
| Refuse PostgreSQL by `adbc` and `odbc` | Not built. It breaks sites that follow the manual, and leaves the generic path with no test |
| Split the route from the engine | Chosen |

`drivers.py` only connects. `databases.py` asks which engine answered. PostgreSQL then casts each type by one table, whatever the driver,
and so every route also has its one transaction, its catalogue and its check for reloaded tables. SQLite has its own four types. For any
other engine there is no SQL that is safe to add, so ODBC's lossy types are bound wider or as text, and a column is set aside where the
driver is known to have changed it. The tests reach that path by hiding PostgreSQL's name.

## Smaller choices

- **ODBC's memory.** `UseDeclareFetch=1` would mean editing the hospital's connection string before the engine is known. A cursor of our
  own works with or without it: 375 MB for 1.5 million rows, from 2,367.
- **Long text by ODBC.** Room for the 10,000 characters that a study may use would be 40 kB a cell. Instead the server replaces a cell of
  over 4,096 bytes by a mark, and the column is set aside.
- **SQLite by ADBC.** A batch as long as the table would type it rightly, and hold it all in memory. A first pass and a row of examples stream.
- **DuckDB's share of `memory_mb`**, at the default of 1,024, with the process's peak:

| Share | A join of 40 and 80 million rows | 2,000 columns of 40,000 rows |
|---|---|---|
| 0.5 | 874 MB | Refused |
| 0.55, chosen | 953 MB | Refused, naming `memory_mb`. 1,700 columns are read |
| 0.6 | 1,153 MB | 1,062 MB |

## Wrong guesses

- A folder to spill to was not enough. With one thread, a `GROUP BY` of 12 million groups passed at 170, 200 and 300 MiB, and failed at
  140 and 247. With three it passed at all that were tried. They are all declared external, so only the caller's thread works.
- `BEGIN` and then `SET TRANSACTION` works by ADBC. psqlODBC wraps each statement in a savepoint, so the isolation must be part of `BEGIN`.
- Arrow's reader loses ADBC's SQLSTATE, which decides whether a message may be logged. Short results go through the cursor.
- DuckDB has no `catalogue.information_schema`.
- The merger was to make the code smaller. The four readers had 25.6 kB, and these have about 34: SQLite, ODBC's cursor, cancelling and the
  generic path's types are new.

## Left

arrow-odbc cannot cancel a query. For PostgreSQL a second connection does. For other engines by ODBC, nothing does.
