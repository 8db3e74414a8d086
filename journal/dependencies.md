# What we had assumed of our libraries

A review compared our code with each library's documents and behaviour. etcd has [its own file](etcd-timing.md).

| Assumed | True | Now | Test |
|---|---|---|---|
| aiohttp's `sock_read` limits a stalled upload | It starts once the body is sent | Each 64 KiB must leave in time | `tests/wire/test_uploads.py` |
| Parquet's `total_uncompressed_size` is the decoded size | It counts a dictionary's value once | A piece is sized by the dictionary's longest value too | `tests/data/sources/test_large_cells.py` |
| A CSV row that straddles blocks has an open quote | It may just be long | The quotes are checked, and the rest is read in blocks of 32, then 256 MiB | The same |
| Bytes have three Arrow types | `binary_view` is a fourth (the case `binary_view_id_refuses_table`) | It is read as the others | The same |
| PostgreSQL's values fit the driver's types | An interval, a numeric or a timestamp may not (the case `postgres_extreme_value_refuses_table`) | The server blanks or rounds them | `tests/data/sources/test_postgres.py` |
| A query may have 10,000 columns | 1,664, of which our hash takes one | The limit is stated, and named in the error | The same |
| Any host can go in a certificate | Only ASCII | It is kept in IDNA form | `tests/identity/test_hosts.py` |
| Every `OperationalError` is a full disk | It may be a lock, a read-only disk or a failed sync | Only a lack of room or a failed write is | `tests/ledger/test_sqlite.py` |
| `journal_mode = wal` takes effect | It can fail in silence | Both stores check it | The same, and `tests/site/test_database.py` |
| SQLite's lock makes two writers safe | Before 3.51.3, reportedly not beside a checkpoint | A site's writers take turns on a lock of their folder | `tests/site/test_database.py` |

## Options

- **Parquet.** Reading every text column as a dictionary, and decoding it in slices, lost. Five million distinct identifiers took 1.82 s in place of 0.21 s, and Arrow's dictionary grew to 805,696
  entries within a row group, so it bounds nothing. One row of each group brings its dictionary, which gives a true bound. One very long note then shortens all of its column's pieces.
  Still unbounded: `DELTA_BYTE_ARRAY` pages that repeat a long value, and a small dictionary with a long value that `text` or `codes` makes us decode.
- **Uploads.** An asynchronous generator is shorter than a payload class, but can be sent only once, and aiohttp repeats a PUT on a stale connection.
- **The checkpoint race.** We did not reproduce it. The test shows only that no write can begin while another connection may be in a checkpoint. Refusing old versions would refuse Debian 12,
  and a rollback journal would sync every cheap write. The ledger has one writing connection, and needs nothing.
- **Network disks** are ruled out in the manual, and not detected. A home that only one machine uses may work on one, and refusing it would stop such a node at its upgrade.
  SQLite reports a used-up quota as a failed write, so a failed write still counts as a full disk.
