# A coordinator that started afresh for want of memory then exited

Found by a model tester of the core under faults. Script: `still_exits_short_of_memory`.

- **How it showed.** With no more memory for 4 s it logged "starting afresh", and exited with "the machine is out of threads or memory", in 11 of 12 tries.
- **Cause.** [The first fix](coordinator-exits-short-of-memory.md) was tested with a stand-in error. In a real shortage the new start fails too, with `OSError`.
- **Fix.** Any error that a want of memory or threads led to is tried again after a second.
- **Test.** `test_a_coordinator_that_cannot_start_afresh_for_want_of_threads_tries_again`.
- **Cost.** None.
- **Left.** The script passed in two of three runs, of three shortages each. In the third the interpreter itself crashed, which only a service manager can mend. No steady test of that was found. A lone coordinator under a limit of 4 kB survived 24 tries of 24. With its free heap used up too, it crashed in 9 of 12 runs of one kind and 2 of 12 of another.
- **Wrong turns.** `except*` with a bare `raise` wrapped every other error in a group, so a port in use gave "(1 sub-exception)". And a held lock is EAGAIN too, so a second coordinator on one folder would have tried for ever.
