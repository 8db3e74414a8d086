# A copy of a part was read as more patients

Found by a model tester of the clients and connectors. Script: `folder_copy_read_twice`.

- **How it showed.** With `part-0 2.parquet` or `archive/part-0.parquet`, a site had 30,000 rows for 20,000, and -0.048 for 0.
- **Cause.** Copies were known only by a list of marks in their names.
- **Fix.** Two files with the same partition keys and the same bytes are a copy, unless their rows are all alike, as empty parts are.
- **Test.** `test_a_copy_of_a_part_is_known_by_its_bytes`
- **Cost.** Files of equal size are compared, up to their first difference.
