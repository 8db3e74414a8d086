# Studies waited for a site whose disk was from while it was withdrawn

Found by a model tester of the fixes to the operator's tools. Script: `withdrawn_disk_stalls_studies`.

- **How it showed.** The node repeated its withdrawal, the network showed it offline, and a default study stayed pending. 0.3.0 published.
- **Cause.** The fix for [standby-undoes-rejoining](standby-undoes-rejoining.md) ignored every repeat, even with no other machine running.
- **Fix.** A repeat from a site that is offline takes it out until one of its machines registers. One that has rejoined does so at its next poll.
- **Test.** `test_a_site_is_not_waited_for_while_only_a_machine_that_missed_its_rejoining_runs`
- **Cost.** While a withdrawn standby runs, studies do not wait for its main machine through an outage. Give `site rejoin` on both.
- **Not chosen.** A plain removal, after which a machine that had only been paused would stay out.
