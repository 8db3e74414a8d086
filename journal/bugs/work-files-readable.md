# Working files were readable by other accounts

**Found by** a model tester of the release guards, with `work_files_readable`. Seven were, if `data` had been made by hand.

**The fix.** The node sets its umask to 077, and it and its commands set the folder's mode.

**Test:** `test_a_killed_check_is_swept_and_a_data_folder_that_was_there_is_closed`.
