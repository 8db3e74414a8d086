# A second export doubled the rows

A tester of 0.7.0 found it (`dated_second_export_doubles_the_rows`): 39,000 rows for 20,000.

**Cause.** Only files with a UUID in their names were compared, and only within one folder.

**Fix.** The entries of a folder are compared whatever their names, and a partition is one entry. Numbers are hashed as they are, and not as text, since every folder now pays for the check. Sound partitions that repeat most rows need `accept`, as sound runs did (R23).

**Test.** `test_a_second_export_is_known_whatever_its_files_are_named`.
