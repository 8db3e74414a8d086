# A standby undoes every rejoining after a withdrawal made under 0.3.0: still open

Found by a model tester of the fixes to withdrawals. Script: `standby_of_030_withdrawal_blocks_rejoin`, which **still fails**.

- **How it showed.** Each `site rejoin` on the main machine was undone within 14 s while the standby ran.
- **Cause.** A repeat is known by its stamp, and a withdrawal of 0.3.0 has none.
- **Not tried.** Taking an unstamped withdrawal for a repeat could ignore a true one, and there was no time for a tester.
- **Test.** `test_a_standby_does_not_undo_a_rejoining_after_a_withdrawal_that_has_no_stamp`, an expected failure.
