# A deleted working folder failed studies

Found by a model reviewer of outside assumptions. Script: `worker_cannot_start_fails_study`.

**How it showed.** 2 to 4 studies of 24 failed with "[Errno 2]" once the folder in which one coordinator was started had been deleted.

**Cause and fix.** It is [no-room-for-a-worker](no-room-for-a-worker.md), with the trigger of [started-in-closed-folder](started-in-closed-folder.md). 24 of 24 now publish.

**Test.** The script is a race, so `tests/coordinator/compute/test_workers.py` forces each half. **Cost.** None of its own.
