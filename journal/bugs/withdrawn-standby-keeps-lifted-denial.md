# A withdrawn standby kept a denial that the hospital had lifted

Found by a model tester of the last fixes to the operator's tools. Script: `withdrawn_standby_keeps_lifted_denial`.

- **How it showed.** A column was denied on the main machine for 15 s. After a failover, the hospital declined what its latest policy allowed.
- **Cause.** The fix for [restore-loses-withdrawn-sites-policy](restore-loses-withdrawn-sites-policy.md) took a later policy at the network for the loss of the node's own, so the standby asked for each, and was cut to it.
- **Fix.** The answer to a withdrawal gives each kept policy's number too. A node sends its own only if the network has no later one. It takes in the latest when it rejoins, as before.
- **Test.** `test_a_withdrawn_standby_does_not_take_on_the_other_machines_passing_denial`
- **Cost.** A key and a number for each policy in that answer. If a restore loses a stopped, withdrawn machine's policy, and another machine then numbers past it, the other's stands until the first rejoins.
