# A restore turned off the checks on coding

Found by a model tester of the operator's tools, in `restore_turns_off_coding_checks`. [The entry on restores](restore-leaves-old-registration.md) has the cause, the fix and the test.
