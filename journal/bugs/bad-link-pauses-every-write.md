# One coordinator's bad link paused everyone's writes (H6, H15, T5, T6)

**Found in** the list of known bugs. `test_one_coordinators_bad_link_pauses_no_write_for_long_and_loses_no_site` passed its limit of 2 s in 3 of 8 runs. On links of 80 ms, writes paused for up to 4.2 s.

**Cause.** Every write went through etcd's leader, and heartbeats got through while its appends stalled.

**Fix.** [The default arbiter has no leader.](../leaderless-by-default.md) A network that sets `arbiter = "etcd"` still has the pauses.

**Tests.** `test_by_default_writes_over_long_links_pause_for_under_two_seconds` has T5's four faults at 80 ms, and T6's killed replica at 80 and 150 ms.
The loaded test keeps its faults, load and limit. It struck etcd's leader three times, and now strikes each of the three coordinators once.
`test_without_etcd_the_demo_says_so_and_asking_for_replicas_is_an_error` became `test_the_demo_replicates_without_etcd`.
