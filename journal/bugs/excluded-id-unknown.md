# A mistyped excluded id excluded nothing

A tester of 0.5.0 found it (`excluded_id_unknown`). Risks were doubled.

**Cause.** Only included ids were checked.

**Fix.** Every id of a set is checked.

**Test.** `test_an_empty_table_or_an_unknown_exclusion_is_refused` in `tests/data/omop/test_lost_records.py`.
