# A backup that was stopped left part of a copy

**Found by** a model tester of the operator's tools, with `stopped_backup_leaves_part`: SIGTERM left 4 files in a folder with a random name.

**The cause.** SIGTERM ended the command without unwinding it.

**The fix.** `backup` and `restore` unwind on SIGTERM. The draft is `.NAME.unfinished`, which the next try clears after a `kill -9`. Two smaller faults of `backup` went with it: it follows a link that `--out` names, and it waits up to 10 s for a
file that a running coordinator is still fetching. A tester's load run had failed once in that way.

**Tests:** `test_a_backup_that_is_stopped_leaves_nothing_and_one_that_is_killed_is_swept`, `test_a_backup_goes_through_a_link_to_an_empty_folder` and `test_a_backup_waits_for_a_file_that_its_replica_is_still_fetching`.
