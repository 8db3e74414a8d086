# An earlier study changed an estimate

Found by a model tester of a hospital's node, in `earlier_study_changes_estimate`. [The entry on kept answers](dry-run-reuses-unvetted-answer.md) has the cause, the fix and the test.
