# `client.wait` gave up while coordinators were restarted in turn

Found by a model tester of the last fixes to the core. Script: `wait_gives_up_in_rolling_restart`.

- **How it showed.** Two of three served throughout, and 7 to 9 of 9 waits raised `Unreachable` at once.
- **Cause.** [Our fix for slow refusals](client-never-gives-up.md) waited only for attempts that began within the call's patience. A long call has used that up before it fails over.
- **Fix.** A call's patience starts again when a coordinator first fails it after a second or more. One that has done so twice is no longer waited for. No wait of 18 gave up.
- **Test.** `test_a_long_call_outlasts_a_restart_of_each_coordinator_in_turn`, which failed without it. Four earlier forms passed either way.
- **Cost.** A call that every coordinator refuses slowly ends after about 20 s, and not 12 to 15.
