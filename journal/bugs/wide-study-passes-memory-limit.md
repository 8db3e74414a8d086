# One study took a site to twice its memory limit

Found by a model tester of the clients. Script: `wide_study_passes_memory_limit`.

**How it showed.** 500 text covariates of 12 levels took 2,288 MiB under a limit of 1,024, and were then declined.

**Cause.** The limit was checked only between blocks of rows. A fit of 5,500 features makes several 240 MB matrices for each model between two blocks; unchecked, it passed 4,400 MiB.
Under a hard cap the node would be killed, and begin the same task again.

**Fix.** Each such matrix is claimed first, by `checkpoints.claim`, and a model's sums are freed once its matrix is made. The peak is now 1,187 MiB, mapped files included.
The node also notes its tasks in `data/in-hand.json`, with Linux's count of kills for memory. If that count has grown at the next start, the task runs alone on one thread, and after three kills it is declined.
Any other death counts for nothing. 1,990 numeric covariates still publish, with a peak of 893 MiB.

**Not chosen.** `RLIMIT_DATA` would catch every allocation, but counts memory that is only reserved, and could as well fail the event loop.

**Tests.** `tests/site/tasks/test_limits.py`. There the node is really killed, but the kernel's count is a stand-in. We did not run it in a real control group.

**Cost.** A small file is written twice a task. The limit is still not hard for smaller arrays, or while a table is read in.
