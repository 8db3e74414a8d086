# A slow link to etcd's leader stops all writes for seconds: still open

Found by a model tester of the core. Script: `slow_leader_stops_writes`, which **still fails**.

- **How it showed.** One coordinator's link slowed to 0.45 s each way. If its etcd led, the two sound ones refused writes for 5 to 13 s. At 0.2 s, each write took 0.9 s. Nothing was lost, and the `paxos` arbiter refused none.
- **Cause.** A decision takes four trips over that link, and we give up after 1.6 s. Five missed probes then end the epoch, and the same member may be elected again.
- **Tried, and undone.** Waiting the whole 2 s of a call. The probes still ended the epoch, and writes stopped for 9.1 s.
- **Not tried.** Asking the leader to hand over. It cannot tell from its own round trips that the others are close to each other.
- **Test.** `test_a_write_is_decided_while_etcds_leader_has_a_slow_link`, an expected failure with a stand-in for etcd.
- **Since then.** All members share [one election timeout](../etcd-timing.md), which leaves a slow link out, so that its member should not win again. Nothing yet unseats one that leads.
