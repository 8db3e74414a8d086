# A site on a full disk left an empty file in its home every 5 s

Found by a model tester of the operator's tools. Script: `full_disk_litters_home`.

- **How it showed.** Hidden, empty files piled up beside `mark`, and nothing removed them.
- **Cause.** `write_file` kept its scratch file after an error, and the mark is saved again until that works.
- **Fix.** It removes the scratch file after any error.
- **Test.** `test_a_write_that_fails_leaves_nothing`
- **Cost.** None. A process that is killed in mid-write can still leave one.
