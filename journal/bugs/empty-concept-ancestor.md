# With no ancestry, sets lost their descendants

A tester of 0.5.0 found it (`empty_concept_ancestor`). Risks were halved, and the methods said "with descendants".

**Cause.** Sets were only compared between sites.

**Fix.** A set that asks for descendants cannot be used where `concept_ancestor` is absent or empty. `include_only` still works there.

**Test.** `test_descendants_need_an_ancestry` in `tests/data/omop/test_lost_records.py`.
