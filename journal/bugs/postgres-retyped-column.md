# A change of a column's type was never seen

Found by a model tester of the connectors. Script: `postgres_retyped_column`.

- **How it showed.** A site followed "Save them as numbers", and was refused in the same words.
- **Cause.** The checksum covered names and text, but not types.
- **Fix.** It covers the types.
- **Test.** `tests/data/sources/test_postgres.py`
- **Cost.** None.
