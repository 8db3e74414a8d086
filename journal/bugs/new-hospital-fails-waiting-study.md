# A new hospital failed a waiting study

Found by a model tester of a hospital's node, in `new_hospital_fails_waiting_study`. [The entry on planning](outsider-shapes-study.md) has the cause, the fix and the test.
