# A first `up` that was cut short could never start again

Found by a model tester of the operator's tools. Script: `first_up_cut_short`.

**Cause.** Stopped between founding the ledger and making the keys, the next `up` founded it again, which is refused.

**Fix.** A ledger that is already there is kept. **Test.** `test_up_carries_on_from_a_ledger_that_was_founded_and_never_enrolled`.
