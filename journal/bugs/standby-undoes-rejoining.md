# A running standby undid `site rejoin`

Found by a model tester of the operator's tools. Script: `standby_undoes_rejoin`.

- **How it showed.** The site was withdrawn again within 5 s, even if the command was given on both machines.
- **Cause.** A withdrawn node repeats its withdrawal, and the network took each repeat for a new one.
- **Fix.** The [stamp](unspent-rejoining-undoes-withdrawal.md) names a withdrawal, and a machine that only follows one repeats that stamp. One that the ledger has changes nothing.
- **Test.** `test_a_standby_that_repeats_a_withdrawal_does_not_undo_a_rejoining`
- **What it broke.** See [withdrawn-disk-stalls-studies](withdrawn-disk-stalls-studies.md).
