# A coordinator exited when one of its main loops ran out of memory

Left open by the fix for [nodes-exit-when-short-of-threads](nodes-exit-when-short-of-threads.md), whose author found it.

- **How it showed.** A `MemoryError` in the ledger cache's follower, the driver or gossip ended the process. With no service to restart it, it stayed down.
- **Cause.** Those loops cannot begin again in place, since a view may be half applied.
- **Fix.** The coordinator closes everything and starts afresh after a second, as it already does when its history changes.
- **Test.** `test_a_coordinator_whose_follower_runs_out_of_memory_starts_afresh`, whose error is a stand-in.
- **Cost.** None.
