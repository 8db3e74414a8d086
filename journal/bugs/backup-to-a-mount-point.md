# A backup to the top of a disk was made on another disk, and then failed

Found by a model tester of the core, by reading.

- **How it showed.** We did not run it on a real mount. A rename onto one cannot succeed.
- **Cause.** The draft is made beside its destination, and renamed once it is whole.
- **Fix.** The command says at once to use a folder inside the disk.
- **Test.** `test_a_backup_to_the_top_of_a_disk_is_refused_before_it_is_made`
- **Cost.** None.
