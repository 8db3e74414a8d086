# A second restore lost a withdrawn hospital's denial

Found by a model tester of the last fixes to the operator's tools. Script: `second_restore_loses_withdrawn_denial`.

- **How it showed.** Monday's backup was restored, and the withdrawn hospital denied a column and stopped. Tuesday's, which has the withdrawal, was restored instead. The standby rejoined, and answered for that column.
- **Cause.** A home gave back its kept policies only together with a withdrawal that the ledger had lost.
- **Fix.** It also does so whenever the ledger has the site as out, with an earlier policy.
- **Test.** `test_a_later_backup_that_has_the_withdrawal_regains_a_denial_from_after_it`
- **Cost.** One record after such a restore.
