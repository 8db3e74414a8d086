# A task that runs alone blocks other analysts (N8, open)

**Found by** the trials in [stopping-any-study.md](../stopping-any-study.md). There is no outside script.

**Cause.** A task that ran short of memory is tried once more with nothing beside it, so that a refusal is its own fault. `Scheduler.take` then begins nothing until it ends, and a task has no limit on its time.

**Why it is open.** A pause frees no memory. A task beside it could make it fail, and it would be declined wrongly. It could be dropped for a waiting analyst after a time that doubles with each try, which would at most double its work. That also restarts a large hospital's sound Score, so it needs trials at size, and none was made.

**Test:** `test_a_task_that_runs_alone_keeps_no_other_analyst_out_for_ever`, an expected failure.
