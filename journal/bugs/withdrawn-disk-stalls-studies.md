# Studies wait for a site whose disk is from while it was withdrawn: still open

Found by a model tester of the fixes to the operator's tools. Script: `withdrawn_disk_stalls_studies`.

- **How it showed.** The node repeated its withdrawal, the network showed it offline, and a default study stayed pending. 0.3.0 published.
- **Cause.** The fix for [standby-undoes-rejoining](standby-undoes-rejoining.md) ignored every repeat, even with no other machine running.
- **Tried, and undone.** Taking a repeat from an offline site as a withdrawal until one of its machines registers. That [dropped a sound site](outage-taken-for-a-withdrawal.md), which is worse than a wait that `status` shows.
- **Not tried.** Telling the node that a later rejoining exists, so that it rejoins by itself.
- **Test.** `test_a_site_that_goes_back_to_a_disk_from_its_withdrawal_is_not_waited_for`, expected to fail.
