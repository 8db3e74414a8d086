# One coordinator that could not start a worker failed studies for good

Found by a model tester of the core. Script: `no_room_for_a_worker`.

**How it showed.** With one coordinator's `/dev/shm` full, up to 10 studies of 24 ended "could not be combined: [Errno 28]". Its health said 200.

**Cause.** Each place listed the faults that pass, and made every other error final. A worker was started outside the one `try` that knew about `OSError`.
Sites had the same default: "can't start new thread" was a decline.

**Fix.** The default is reversed, in `faults.py: is_inherent`. An error is final only if it is of a kind that inputs cause, such as `ValueError` or
`ArithmeticError`, and was raised inside the job itself. The same test now decides between a bad summary and a retry, between 500 and 503, and between
a site's decline and its new trouble, `machine`. A pool that cannot start a worker says so in its health, takes its turn last, and tries again each second.
A study at which every try has failed for 5 s is named, with the cause, in health, `status` and its `progress.stuck`. Nobody waits for a coordinator that is stuck on it.

**Result.** 0 of 24 failed, and that coordinator's health was 503.

**Tests.** `tests/coordinator/test_local_faults.py`, `tests/coordinator/compute/test_workers.py`, `tests/site/tasks/test_limits.py`.

**Cost.** A bug that raises an unlisted kind of error leaves its study pending and its coordinators unhealthy until the study is cancelled. It used to fail at once.
