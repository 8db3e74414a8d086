# An old snapshot would have gone on serving misread rows

Found by review of the fixes to the readers.

- **How it showed.** An upgraded site would find its source unchanged, and keep its snapshot.
- **Cause.** A snapshot's record did not depend on the readers.
- **Fix.** The layout is 4. A site reads its table again, and only studies that have had an answer stay on the old rows.
- **Test.** `tests/site/tables/test_layouts.py`, on a snapshot that 0.3.0 wrote
- **Cost.** One reading of the table.
