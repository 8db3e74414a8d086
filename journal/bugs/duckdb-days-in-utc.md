# A DuckDB query took days in UTC

A review of 0.7.0's libraries found it (`duckdb_view_takes_days_in_utc`): -0.05 for -0.20 in Tokyo.

**Cause.** The connection's zone was set to UTC for the sake of its output, and it also governs the hospital's casts.

**Fix.** The connection has the source's `time_zone`, or else the machine's, as the hospital's own DuckDB has. Its instants are labelled UTC afterwards.

**Test.** `test_a_duckdb_query_takes_days_on_the_hospital_s_clock` in `tests/data/sources/test_every_route.py`.
