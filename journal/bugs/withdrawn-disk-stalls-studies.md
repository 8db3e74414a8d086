# Studies wait for a site whose disk is from while it was withdrawn: still open

Found by a model tester of the fixes to the operator's tools. Script: `withdrawn_disk_stalls_studies`.

- **How it showed.** The node repeated its withdrawal, the network showed it offline, and a default study stayed pending. 0.3.0 published.
- **Cause.** The fix for [standby-undoes-rejoining](standby-undoes-rejoining.md) ignored every repeat, even with no other machine running.
- **Tried, and undone.** Taking a repeat from an offline site as a withdrawal until one of its machines registers. That [dropped a sound site](outage-taken-for-a-withdrawal.md), which is worse than a wait that `status` shows.
- **Tried, and not kept.** Telling the node of the later rejoining, so that it rejoins by itself. The script then passed. But a hospital that had withdrawn again while the network was down, and went back to that disk, answered a study. `test_a_disk_from_a_withdrawal_stays_out_though_the_network_last_heard_a_rejoining` guards against that.
- **Why the wait stays.** The disk and the ledger are the same whether the site's other machine is briefly down, is gone, or has withdrawn unheard. Going on without the site is wrong in the first case, and answering in the last.
- **Test.** `test_a_site_that_goes_back_to_a_disk_from_its_withdrawal_is_not_waited_for`, expected to fail.
