# A flipped bit in a snapshot's manifest was thought to go unnoticed

Found by a model's reading of the project's own records.

- **How it showed.** It did not repeat. Release 0.3.0 already sealed the date, notes and blanks.
- **Cause.** The record was out of date.
- **Fix.** None. The unsealed manifests of 0.1.0 and 0.2.0 serve only studies that began on them.
- **Test.** `tests/site/tables/test_layouts.py` now flips all eight bits of every byte, where it flipped one.
- **Cost.** None.
