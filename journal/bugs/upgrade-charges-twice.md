# An upgrade charged recent studies to the budget a second time

A lead of a model tester of the privacy rules, from reading the fix for [lost-record-resets-budgets](lost-record-resets-budgets.md). We showed it on the budget alone, and not on a running network.

- **How it showed.** An analyst who had used two of four studies was held at the third.
- **Cause.** A site charges each recent study that its table `accounted` lacks. A record of 0.3.0 has the charges, but not that table.
- **Fix.** When the table is added, the record notes the time of its last charge, and counts all earlier studies as seen. The time of the upgrade would not do: an old disk would then hand out new budgets.
- **Test.** `test_an_upgrade_does_not_charge_again_what_the_old_record_holds`
- **Cost.** Studies after that last charge were too cheap to record, and are still charged once, at the most.
