# One long note stopped a site

Found by a model tester of the connectors. Script: `long_note_memory`.

- **How it showed.** A note of 120,000 characters in a 2 MB file overflowed an Arrow array. The study now runs in 128
  MiB.
- **Cause.** Hashing padded every value to the longest.
- **Fix.** Values are hashed in bands of length, with the same hashes. A column with a value of over 10,000 characters,
  or with 4M characters of different values, is set aside.
- **Test.** `tests/data/sources/test_unused_columns.py`
- **Cost.** None.
