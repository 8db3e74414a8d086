# The oldest allowed DuckDB could build no cohort

A tester of 0.5.0 found it (`oldest_duckdb_declines_every_study`). With 1.4 a site registered, and then declined every study.

**Cause.** 1.4 lacks `to_arrow_reader`, and no test of OMOP tables ran on the oldest libraries.

**Fix.** The package needs DuckDB 1.5.

**Test.** `.ci/lowest` runs `tests/data/omop/test_every_form.py` and `tests/data/omop/test_files.py`.
