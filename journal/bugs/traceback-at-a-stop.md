# A loaded coordinator logged "Unhandled exception" as it stopped

**Found by** the project's benchmarks, and recorded in 0.3.0 as seen and not explained, with an `InvalidStateError`.

**The cause.** At a stop aiohttp waits for each call on a future, with a timeout. The timeout cancels the future, and a call that ends in the same pass of the event loop then sets it. A busy loop's passes are long,
and a thousand held polls are always ending. Nothing was lost. The earlier line, whose traceback was not kept, has the same words, but we cannot show that it had this cause.

**The fix** (`wire/draining.py`). The three servers wait for their own calls, and cancel the rest, before aiohttp's wait begins.

**A second one.** `test_a_rolling_restart_under_load_fails_no_call_and_no_study` then failed once, with "Future exception was never retrieved". A stop cancelled each job's task and killed its worker,
but left the job's future, which took the worker's death for an error. It is now cancelled too.

**Tests:** `test_a_busy_server_stops_without_an_error`, which holds up the loop past both moments, and `test_a_pool_that_is_closed_in_the_middle_of_a_job_logs_no_error`.
