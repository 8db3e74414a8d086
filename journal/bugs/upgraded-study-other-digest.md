# A study that an upgrade restarted had another digest

Found by a model tester of the operator's tools, in `upgraded_study_other_digest`. [The entry on planning](outsider-shapes-study.md) has the cause, the fix and the test.
