# An empty table passed everyone for `NOT smoker`

A tester of 0.5.0 found it (`omop_empty_table_reads_as_no`). The effect was 0.038 for 0.

**Cause.** A table counted as there if it existed.

**Fix.** An empty table is as an absent one.

**Test.** `test_an_empty_table_or_an_unknown_exclusion_is_refused` in `tests/data/omop/test_lost_records.py`.
