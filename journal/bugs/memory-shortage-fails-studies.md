# A short shortage of a machine's memory failed studies for good, or left them pending

Found by a model tester of the promises under faults. Script: `memory_blip_fails_study.sh`.

**How it showed.** With no memory to spare for 12 s, a site far below its `memory_mb` declined ordinary studies with "needs more memory than the site allows", in 3 runs of 5. In the others it exited, or
the studies stayed pending. 0.3.0 has the same code.

**Cause.** The site's limit and the allocator raised the same `MemoryError`. The hang is Python's: `Thread.start` waits for ever for a thread that runs out of memory before its first line.
In Python 3.11 a process pool also never replies if its manager cannot start the thread that feeds the queue.

**Fix.** The limit raises `OverLimit`. Only that, or one array larger than the whole limit, is declined. Any other `MemoryError` is waited out, as the trouble `machine`.
In a node, `threads.py: bound_starts` makes a start that has not begun after 5 s raise. A task whose pool has lost its manager is done by the node itself.

**A first try was not enough.** With `OverLimit` and pools that start their threads at once, 1 run of 3 still hung, after "Exception ignored in thread started by". Some pools are made on demand. With both, 10 runs of 10 published every study.

**Tests.** `test_a_machine_short_of_memory_is_waited_out`, `test_an_array_beyond_the_limit_is_declined_even_if_the_machine_refuses_it_first`,
`test_nobody_waits_for_ever_for_a_thread_that_dies_before_it_begins`, `test_the_node_does_the_task_if_the_pool_lacks_a_thread`.

**Cost.** Under a lasting `ulimit` below `memory_mb`, a study that does not fit leaves the site `stuck` instead of being declined. Two private attributes of the standard library are used, and tests cover both.
