# Workers that were killed once failed a later study

Found by a model tester of the core. Script: `idle_workers_killed`.

**How it showed.** A lone coordinator's 7 idle workers were killed. Five seconds later a study failed with "workers keep dying". Published studies were closed in the same way.

**Cause.** One count served the whole pool, and each worker that was found dead added to it.

**Fix.** Dead idle workers are dropped uncounted, and so is one that dies as it starts. Deaths are counted for each job, so seven busy workers that are killed
together count once each, and another study's success no longer resets the count of a job that kills every worker. A published study is never closed for it.

**Tests.** `test_workers_that_are_killed_once_fail_no_study`, `test_dying_workers_do_not_close_a_published_study`. **Cost.** None.
