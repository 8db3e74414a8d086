# An upgrade charged recent studies to the budget a second time

A lead of a model tester of the privacy rules, from reading the fix for [lost-record-resets-budgets](lost-record-resets-budgets.md). We showed it on the budget alone, and not on a running network.

- **How it showed.** An analyst who had used two of four studies was held at the third.
- **Cause.** A site charges each recent study that its table `accounted` lacks. A record of 0.3.0 has the charges, but not that table.
- **Fix.** When the table is added, the record notes the time of its release log's last line, and counts all earlier studies as seen. The time of the upgrade would not do: an old disk would then hand out new budgets.
- **What failed.** We first used the time of the last charge. Release 0.3.0 charged no refusals, so in the next tester's `upgrade_holds_after_free_refusals` 20 of them cost 4.8 of a budget of 4.
- **Test.** `test_an_upgrade_charges_nothing_that_the_old_record_has_seen`
- **Cost.** None. A site that loses its record still charges each refusal in full, even one that was free.
