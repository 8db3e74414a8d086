# Midnights in UTC were recognised in only some tables

**Found by** a tester (`omop_midnights_moved_in_some_tables`). It was in no release. The results were 0.109 and 0.177 for 0.

**Cause.** Each file was judged alone, by its first rows. One winter in London, or one day anywhere, passed for dates that needed no moving.

**Fix.** A file is judged by all its rows. One that cannot tell goes by the column's other files, and then by the other tables: without that, the script's control was asked about its few deaths. If none can tell, the hospital is asked. It costs one more pass over each version of a file whose dates are zoned midnights.

**Test.** `test_midnights_are_known_by_the_whole_column`.
