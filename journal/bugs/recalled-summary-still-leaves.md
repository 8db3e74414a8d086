# A summary went on leaving after a withdrawal

**Found by** a tester, with `open-guards/recalled_summary_still_leaves.py`. On a link of 10 kB a second, about 50 kB left after `site withdraw` had returned.

**The cause.** The site cancelled the call and closed its connection. A close flushes what the process holds, and the kernel then sends all that the socket holds.

**The fix.** A site's sockets have `SO_LINGER` at 0, and a stream that ends or a call that fails aborts its transport: `wire/recall.py`. The option is set on connecting, and not at the recall, so it also covers a node that is killed before the hospital withdraws. The script now sees 3 kB, which its proxy already held.

**The cost.** Coordinators see a reset where they saw a close.

**Test:** `tests/wire/test_recall.py`, for a stream and for an upload.
