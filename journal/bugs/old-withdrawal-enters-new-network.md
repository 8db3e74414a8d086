# A new network inherited a withdrawal from its coordinator's home

Found by a model tester of the fixes to the operator's tools. Script: `old_withdrawal_enters_new_network`.

- **How it showed.** A hospital that had left a pilot was withdrawn from the new network, and studies published without it. 0.3.0 included it.
- **Cause.** The fix for [restore-before-joining-forgets-withdrawal](restore-before-joining-forgets-withdrawal.md) took an empty ledger for a restored one.
- **Fix.** `coordinator found` forgets the home's withdrawals.
- **Test.** `test_a_new_network_does_not_inherit_the_withdrawals_of_its_founders_home`
- **Cost.** None.
