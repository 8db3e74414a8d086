# After a restart the whole backlog ran at once

Found by a model tester of the core, in 0.7.0. Outside script: `restart_gives_the_whole_backlog_a_place`.

- **How it showed.** Another analyst's dry run was queued for 48 s, where it had taken 2 s.
- **Cause.** Every study with an open round was loaded with a place.
- **Fix.** Such places are only presumed. They count up to the limit, and each study asks for a real one before its next round. We did not simply load them with none, since a study with no place marks its sites as behind, and rounds would then go on without them.
- **Test.** `tests/coordinator/scheduling/test_queue.py`
