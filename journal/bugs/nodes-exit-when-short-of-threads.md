# A site or a coordinator exited when its machine was short of threads or files

Found by a model tester of the promises under faults. Script: `machine.py`, as `site nproc --warm`, `coordinator nproc --warm` and `coordinator nofile`.

**How it showed.** Under `RLIMIT_NPROC` a site exited with "can't start new thread" in 3 runs of 3, and a coordinator in 1 of 2. Under `RLIMIT_NOFILE` a coordinator exited in 2 of 2.

**Cause.** Python's pools start threads in `submit`, so any hand-off could raise `RuntimeError`, and the work still stayed in the queue. A coordinator's background loops
expected only `Unavailable`; NumPy imports `numpy.ma` on first use, which needs a file. The ledger's loops and the one that accepts connections would have died with only a log line.

**Fix.** A node's pools, the event loop's included, are `threads.py: Threads`. It starts all its threads when it is made, or raises `OSError`, which a site reports as `machine`.
Loops that can begin again at any point run under `despite_shortages`. A claim that meets a shortage counts as no vote.

**Left as it is.** A `MemoryError` in the ledger cache's follower, the driver's survey, gossip's listener or the keepers of the home's files still ends the coordinator, which its service restarts.
Beginning the follower again in place could leave a half-applied view. [A later fix](coordinator-exits-short-of-memory.md) starts it all afresh.

**Tests.** `tests/support/test_threads.py`, `test_a_site_that_can_start_no_more_threads_carries_on`, `test_a_passing_shortage_leaves_every_coordinator_serving`.

**Cost.** Idle threads from the start: 11 at a site, and those of every pool at a coordinator. A node that cannot have them does not start.
