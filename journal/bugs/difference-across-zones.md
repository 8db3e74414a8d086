# Instants in two zones were subtracted as clock times

A tester of 0.5.0 found it (`difference_across_zones`). A difference was ten hours off: -0.061 for -0.1.

**Cause.** Each zone was dropped on reading, and PostgreSQL's instants came in UTC.

**Fix.** `data/sources/zones.py` puts a row's instants on one local clock. PostgreSQL gives them on the server's. A formula that sets UTC against times with no zone is asked about.

**Test.** `test_instants_are_subtracted_as_instants` and the two after it in `tests/data/sources/test_as_meant.py`, and `test_an_instant_is_read_on_the_server_s_clock`.
