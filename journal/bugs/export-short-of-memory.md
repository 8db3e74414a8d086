# An export got 500, and not 503, when its coordinator was short of memory

Seen by a model tester, as a lead. We reproduced the error by making the compressor fail in a real worker process, and not under a real shortage.

- **How it showed.** The export failed with `zipfile`'s ValueError, so the client did not try another coordinator.
- **Cause.** `zipfile` raises that when it is closed after a MemoryError in a write. A ValueError is put down to the inputs.
- **Fix.** An error that is raised while a MemoryError is being handled is the machine's, wherever `is_inherent` is asked. A worker raises the MemoryError itself.
- **A wrong first try.** We changed only `is_inherent`. But an error loses its context when it leaves the worker, so the export's test still failed.
- **Tests.** `tests/support/test_faults.py`
- **Cost.** None.
