# A truncated gzip file passed for a whole table

A tester of 0.5.0 found it (`omop_gzip_cut_short`). With DuckDB 1.5.0 the effect was -0.120 for -0.2.

**Cause.** That release does not check the stream's end.

**Fix.** DuckDB reads no CSV. Arrow does, as for flat tables, and the site waits for the rest of the file.

**Test.** `test_a_gzip_file_that_is_cut_short_is_waited_for` in `tests/data/omop/test_every_form.py`, which `.ci/lowest` also runs.
