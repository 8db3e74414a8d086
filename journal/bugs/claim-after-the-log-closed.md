# A stopping coordinator logged an error for a peer's claim

Found by the project's own test of a rolling restart, which failed now and then.

**How it showed.** "A ledger task failed: cannot schedule new futures after shutdown". Nothing was lost: the claim was not agreed.

**Cause.** Since claims are synced, a peer's claim writes to the answer log. That log was closed before the ledger's port, which still took claims.

**A wrong guess.** I first looked among the ledger's own threads, whose order of closing is right.

**Fix.** The log closes after the ledger. **Test.** `tests/coordinator/test_stopping.py`.
