# A failed sync was forgotten at a restart, if the files' folder had been deleted before

**Found by** the simulator's new `failed-syncs` scenario, in 2 of its first 1,000 schedules (196 and 670): a replica counted with a file that its disk did not have.

**The cause.** A running replica makes its folders again if they are deleted, but not the one that holds its [doubts](failed-sync-is-retried.md). The note then failed quietly, and the next run trusted a second sync.

**The fix.** The folder is made when a note is written.

**Test:** `test_a_doubt_outlasts_a_restart_after_the_files_folder_was_deleted`, on real files. The 1,000 schedules then passed.

**The same mistake elsewhere.** A model tester of the ledger saw, by reading, that a doubt was also cleared if the file could not be read to be written again. It now stays, and the file counts as unsound
(`test_a_doubt_outlasts_a_read_that_fails_once`).

**The scenario** runs the production `Doubts` over simulated files, and its mutant `failed-sync-retried`, which is 0.3.0's rule, fails 6 of 20 schedules. `changing-studies` adds studies, changing voters and a removal; 600 schedules of it passed.
