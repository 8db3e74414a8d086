# The README's study failed with the lowest pyarrow

A review of 0.7.0's libraries found it (`oldest_pyarrow_fails_the_first_study`).

**Cause.** Arrow 18's buffered reader fails on some sound Parquet files, and `.ci/lowest` read none of them.

**Fix.** pyarrow 19.0.1 is required.

**Test.** `.ci/lowest` now runs the README's case of `test_a_reader_can_follow_the_page_to_a_report`.
