# `cdm.duckdb` could not have a schema `cdm`

A review of 0.7.0's libraries found it (`duckdb_file_named_as_its_schema`).

**Cause.** DuckDB names the catalogue after the file, so `cdm.person` was ambiguous.

**Fix.** Queries name the catalogue. The manifest does not, so a renamed file is still the same.

**Test.** `test_a_duckdb_file_may_have_its_schema_s_name` in `tests/data/sources/test_every_route.py`.
