# A flipped bit in the write-ahead log silently took estimates away

**Found by** a model tester of the core, with `lone_log_damaged`. Three estimates gave 409, 404 and 404, with good health.

**The cause.** SQLite takes a bad frame for a torn write and drops the log from there on. The store's checksum goes back with it.

**The fix.** After each commit the replica notes how far it has got, in `records.db-reached`. A store that is behind its note is damaged: a replica copies the others', and a lone coordinator and `backup` refuse it.

**The cost:** one small write a commit, and one sync a second while there are writes. After a power cut the note may be a second old, so damage to that last second alone goes unseen. A copy of a running
folder that is made file by file may be refused; `backup` is the way to copy one.

**Test:** `test_a_store_whose_log_has_lost_commits_is_damaged`.
