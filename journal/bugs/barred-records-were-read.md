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

## Eras of records that are barred by their source code

**Found by** a tester of this fix, with `condition_era_counts_barred_records.py`. An ATLAS condition era of a broad disorder found 590 patients, where 598 had records whose source code maps to HIV.

**The cause.** An era has no source code, type or status, and only a drug era's barred products were looked for.

**The fix.** A definition is declined if its era's concept has records that are barred by their codes, or if any type or status is barred. The refusal tells that somebody at the site has such a record, which belongs with K32.

**Tests:** the case `ConditionEra` of `test_a_study_that_asks_for_them_is_declined_and_not_left_empty`, and `test_so_is_any_era_where_a_type_of_record_is_barred`.
