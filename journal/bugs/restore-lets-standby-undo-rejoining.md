# After a restore, a standby's old withdrawal undid a rejoining

Found by a model tester of the fixes to the operator's tools. Script: `restore_lets_standby_undo_rejoin`.

- **How it showed.** The main machine withdrew when the standby started.
- **Cause.** The restored ledger lacked that withdrawal's stamp, so took the repeat for a new one.
- **Fix.** A registration names the withdrawal that the last rejoining ended.
- **Test.** `test_a_restore_does_not_let_a_standby_undo_a_rejoining`
- **Cost.** One more number in a registration.
- **Not chosen.** Ignoring any stamp from before the rejoining. A machine whose clock is behind could then not withdraw.
- **What it missed.** [A restore that loses two](restore-loses-two-withdrawals.md).
