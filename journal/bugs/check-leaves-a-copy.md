# A killed `site check` left a copy of the table

**Found by** a model tester of the release guards, with `check_leaves_a_copy`. 8 MB of rows outlasted the table and a withdrawal.

**The fix.** A check holds a lock on `data`. The node, the next check and a withdrawal sweep checks' folders whenever that lock is free.

**Test:** `test_a_killed_check_is_swept_and_a_data_folder_that_was_there_is_closed`.
