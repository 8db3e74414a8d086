# A standby missed an answer that was counted just after it took over

**Found by** the list of known bugs: K24.

**The cause.** A machine asked the network once, as it took the lease. An answer that had passed the lease's check could be stored after that. The task then vanished, and the answer was in neither the new machine's log nor its budget.

**The fix.** The machine first lists the open tasks, and then asks. It asks again whenever one of those ends without its own answer. A first version also stopped answering until the reply came. By reading, a site that restarts
behind a long queue would then have stopped at every poll, so it goes on, and its budget lags by one call.

**Test:** `test_a_machine_logs_an_answer_that_was_counted_after_it_took_over`.

**What is left** is an answer that no round counted. In one history the first machine dies just before it sends. In the other it dies just after, and so does the coordinator that read the bytes. Every survivor holds the same in both.
Only a majority's note of each answer before it is sent would tell them apart, and that would log the first history wrongly and add a write to every answer. It was not built.
`test_a_standbys_log_has_an_answer_that_left_and_was_never_counted` is still an expected failure.
