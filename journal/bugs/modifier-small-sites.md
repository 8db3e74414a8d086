# Levels that small sites withheld counted as the commonest

Found by a model tester of the answers themselves, with `modifier_small_sites`. [The commonest level](modifier-commonest-level.md) has the cause, the fix and the tests.
