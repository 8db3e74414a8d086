# A coordinator answered 503 to listings long after it had been short of threads

Found by a model tester of the promises under faults. Script: `listing_stays_503.py`.

**How it showed.** One coordinator of three could start no thread for 8 s. Afterwards it answered 503 for a study submitted meanwhile, and for every listing with that study, until the study's next stage:
4 runs of 4. Its health was 200. 0.3.0 answered 200.

**Cause.** `LedgerCache._open` tried again only after `Unavailable` or `MissingFile`. Any other error ended the task, which stayed in `_loading`, where readers wait for it.

**Fix.** It logs any other error and tries again. Reading a file also [needs no new thread](nodes-exit-when-short-of-threads.md). The other kept tasks that were read (`AsyncCache`, the bounder, the driver's actions,
downloads, holds, a channel's opening) are already forgotten when they fail.

**Test.** `test_a_passing_shortage_leaves_every_coordinator_serving`.
