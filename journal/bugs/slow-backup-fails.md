# A slow backup of a busy coordinator always failed

**Found by** a model tester of the core, in `slow_backup_fails`. At default settings a nine-minute copy stopped after 360 s, and called a file "missing or damaged". Trying again did the same.

**The cause.** A backup takes the records at one moment, and then copies their files. Meanwhile the coordinator deleted the working files of rounds that had closed since.

**The fix.** A backup holds a shared lock on the folder of files, from before it takes the records. A coordinator that finds the lock held skips that collection. One look is enough: what it is about to delete was unneeded before any later backup began.
The lock ends with the backup's process, so a kill leaves nothing behind.

**Not chosen.** Hard links need a writable folder, and outlast a kill. Leaving out working files would break a pending study.

**The cost.** Unneeded files stay on that coordinator's disk for as long as a backup runs, or is paused.

**Test:** `test_a_slow_backup_keeps_the_files_that_the_coordinator_lets_go_meanwhile`. The script's three backups, of 19 to 40 s with a collection every 2 s, now pass.
