# After a restart of every coordinator, a standby failed a study that its main machine could finish

Found by a model tester of the last fixes to the operator's tools. Script: `outage_lets_standby_refuse`.

- **How it showed.** One coordinator started 12 s before the others. The standby's poll was heard first, and it refused, in 3 of 7 restarts.
- **Cause.** [The grace for a coordinator that has just started](flapping-coordinator-blocks-a-refusal.md) ran from its process's start, and had ended while it waited for a majority.
- **Fix.** It runs from when the coordinator first serves.
- **Test.** `test_a_coordinator_that_waited_long_for_a_majority_is_unsure_when_it_first_serves`, which failed without it.
- **Cost.** None.
