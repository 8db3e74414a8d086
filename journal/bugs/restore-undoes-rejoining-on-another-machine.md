# A restore undid a rejoining on a machine that had missed the withdrawal

Found by a model tester of the last fixes to the operator's tools. Script: `rejoin_on_new_machine_undone_by_restore`.

- **How it showed.** After a restore from before the withdrawal, starting the machine that had withdrawn withdrew the hospital again, and the other followed.
- **Cause.** A registration named only the withdrawals in that machine's own files: see [restore-lets-standby-undo-rejoining](restore-lets-standby-undo-rejoining.md).
- **Fix.** A machine that has rejoined keeps the stamp that the network's answer names, in `rejoined.seen`, and names it from then on.
- **Test.** `test_a_restore_does_not_undo_a_rejoining_on_a_machine_that_missed_the_withdrawal`
- **Cost.** One small file in such a home.
- **Not chosen.** Adding it to `rejoined`. The node could overwrite a `site rejoin` that was given at that moment.
