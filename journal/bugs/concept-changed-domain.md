# Records in a concept's former table were lost

A tester of 0.5.0 found it (`concept_changed_domain`). Risks were halved.

**Cause.** Only the tables of the concepts' present domains were searched.

**Fix.** `data/omop/census.py` counts each set in every allowed table, and the cohort reads whichever hold its records.

**Test.** `test_records_count_in_a_concept_s_former_table` in `tests/data/omop/test_lost_records.py`.
