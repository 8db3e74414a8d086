# A restriction on a lagging standby was dropped, or replaced the other machine's

A reviewer's lead, which a model tester of the operator's tools also found. Script: `two_edits_in_an_outage_lose_one`.

- **How it showed.** Two machines gave their restrictions one number, and the network kept one. An old disk then allowed the other's column.
- **Cause.** A running node sealed a change without asking for the latest, and took whatever it had sealed for kept.
- **Fix.** It asks first. Each sealed policy lists the last 24 that it follows from, and a machine whose own is not among them seals again.
- **Tests.** `test_a_running_site_asks_for_the_latest_policy_before_it_registers_its_own`, `test_a_restriction_that_the_network_dropped_for_anothers_is_sealed_again`
- **Cost.** One call for each change of policy, and up to 1 kB more in a registration.
