# Four things that libraries did otherwise than 0.6.0 assumed

A review of the design reproduced each.

| Library | What happened | Fix | Test |
|---|---|---|---|
| DuckDB | It reads a Parquet decimal of over 38 digits as a double. With ids near 2^60, 60 people became 1 | Arrow reads such a column | `test_long_ids_in_wide_decimals_stay_apart` |
| DuckDB | It checks `allowed_directories` against a file's escaped name, so a folder with `[`, `?` or `*` could not be read | Both forms are allowed | `test_the_tables_and_the_home_may_have_any_name` |
| PostgreSQL | An idle transaction's timeout and a standby's conflict were reported as a fault "on some row" | Each is named, with its setting | `test_a_session_that_the_server_ends_for_idling_is_named`, `test_a_standby_s_conflict_is_named` |
| zoneinfo | With no zones on the system, even `time_zone = "UTC"` was refused | `tzdata` is a dependency | `test_a_time_zone_needs_none_on_the_system` |

An older test did use a folder with a bracket. It passed only because one of its files was a link, which allowed the parent folder.
