# A corrected extract date was ignored

A tester of 0.5.0 found it (`omop_corrected_extract_date_ignored`). Results kept the old date.

**Cause.** A new compilation of the same rows gave back the kept cohort, with its old manifest.

**Fix.** The kept cohort takes the new manifest, as a snapshot does.

**Test.** `test_a_kept_cohort_takes_a_corrected_extract_date` in `tests/site/omop/test_site.py`.
