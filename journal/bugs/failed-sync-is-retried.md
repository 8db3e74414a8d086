# A second `fsync` acknowledged a file that no disk had

**Found by** a model reviewer of the design, with `failed_sync_is_retried`, on real ext4 over a thin pool. A published estimate lost its Score request on all three coordinators.

**The cause.** Linux reports a failed write-out once, and then calls the page clean. The retry hashed the file from the cache, and its `fsync` passed.

**The fix.** A file whose sync, or whose folder's sync, has failed is *doubted* (`ledger/doubts.py`). It counts only once it has been written to a new inode, synced and renamed. Only one sync runs on a file at a time, since a second
would not hear of the failure. A doubt outlasts a restart of the process. `disk.py` says what each error means.

**Not done:** deleting the file, as the report suggested. Files that are already acknowledged are synced again at each start, so one fault of shared storage could have deleted every copy.

**The cost:** one more write of each file in the failed page, of up to 32.

**Tests:** the first two in `tests/ledger/test_disk_errors.py`.
