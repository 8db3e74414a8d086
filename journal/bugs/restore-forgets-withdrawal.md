# A restore forgot a withdrawal

Found by a model tester of the operator's tools, in `restore_forgets_withdrawal`. [The entry on restores](restore-leaves-old-registration.md) has the cause, the fix and the test.
