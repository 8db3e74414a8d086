# Barred records were read

**Found by** a tester, with three scripts of `open-guards`.

| Script | What chose a cohort |
|---|---|
| `era_counts_barred_drug.py` | The drug era of a barred product's ingredient: 592 of 598 patients |
| `retired_result_passes_bar.py` | A retired id that maps to a barred concept, as a result or a destination |
| `atlas_fields_pass_bar.py` | A barred gender, a source code that maps to a barred value, and a negated list |

**The cause.** Bars were compared with the ids that a study wrote, and only in some fields.

**The fix.** [The store gives out no barred record.](../bars-in-the-store.md) Each of these studies is also declined.

**Tests:** `tests/site/omop/test_bars.py`. Its first adds barred records of nine kinds at random, and compares the registration, the summary and the cohort's hash.
