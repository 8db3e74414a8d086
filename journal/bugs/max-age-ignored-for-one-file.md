# `max_age_hours` was ignored for one file

A tester of 0.7.0 found it (`max_age_ignored_for_one_parquet_file`). The site was stuck while the file was written.

**Cause.** The node asked whether the file was new before it asked whether its copy was young.

**Fix.** Studies get a young copy with no look. Only housekeeping looks at the file, and loads it once it is whole.

**Test.** `test_a_young_copy_serves_while_its_lone_file_is_written_and_gives_way_to_the_whole_one`.
