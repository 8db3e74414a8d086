# A reader of a wrong ledger could stop the right one

**Found by** a test that failed once: `test_whoever_only_read_from_an_old_disk_does_not_stop_the_latest_one`.

**The cause.** A coordinator served once its home's revocations were in the ledger, while it was still writing the home's decisions. A reader in those few milliseconds got a mark that named one of them, as if it had been acknowledged.

**The fix.** The first calls wait until the coordinator itself is ready, which is after both.

**Tests:** that one, which meets the race only by chance.
