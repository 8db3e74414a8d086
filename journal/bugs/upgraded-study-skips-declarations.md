# A study that was pending at an upgrade ignored every declaration

Found by a model tester of the operator's tools, in 0.7.0. Outside script: `upgraded_study_skips_declarations`.

- **How it showed.** Mean costs of 55 for 33, and `guesses = []`.
- **Cause.** It began again from a record that had no declarations and no guesses.
- **Fix.** The record holds neither any more. Each version has its own guesses. See [declarations travel with the table](../declarations-travel-with-the-table.md).
- **Test.** `tests/coordinator/scheduling/test_declarations.py`
