# Strata of age and sex were taken for patients

A tester found it before any release had it (`strata_taken_for_patients`). Every site was refused.

**Cause.** Fixing sex and age was enough alone.

**Fix.** It counts only in a table with no identifier, and for more values than such strata can have.

**Test.** `test_strata_and_matched_sets_are_no_patients` in `tests/site/tables/test_identifiers.py`.
