# A folder with many empty parts took minutes to read

Found by a model tester of the fixes to tables and sites. Script: `empty_parts_take_minutes`.

- **How it showed.** 200 parts took 11 s and 800 took 134 s. 0.3.0 takes 3 s.
- **Cause.** The fix for [folder-copy-by-another-name](folder-copy-by-another-name.md) compared each part with every other of its size.
- **Fix.** Parts are grouped by their size and a checksum of their ends, and each is compared with the first of its group.
- **Test.** `test_many_empty_parts_are_not_each_compared_with_all_the_others`
- **Cost.** None.
