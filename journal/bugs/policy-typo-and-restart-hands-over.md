# A mistyped bar did not stop the machine that had the lease

**Found by** a tester: `policy_typo_and_restart_hands_over` (K28). The standby sent 11 summaries of the column.

**The cause.** A mistake was only a trouble in one machine's polls, which kept the lease from moving but did nothing once it had.

**The fix.** It is [an entry of the log](../policy-in-force.md), and stops every machine until it is mended.

**Tests:** `test_a_policy_that_is_mistyped_on_a_machine_without_the_lease_stops_the_one_that_has_it`, `test_a_mistyped_policy_stops_every_machine_until_it_is_mended_or_a_person_resumes`.
The first, with real nodes, replaces the expected failure `test_a_site_gets_no_task_while_a_machine_that_has_lost_the_lease_has_a_mistyped_policy`, whose made-up polls carried no log.
