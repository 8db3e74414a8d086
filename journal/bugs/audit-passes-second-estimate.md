# The audit passed a bundle with a second, altered estimate

Found by a model tester of the clients. Script: `audit_passes_second_estimate`.

**Cause.** Python's reader takes the last member of a name, and others take the first.

**Fix.** A bundle must have no name twice, no name that is not its own, and no bytes between members, which a reader that ignores the index would take for one.

**Test.** `test_a_second_estimate_fails_the_audit`.
