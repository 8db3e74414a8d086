# Coordinators with different arbiters did not hear each other

**Found by** a tester: `upgrade_splits_arbiters`, H22. After the default changed, a network in which one coordinator named etcd served nothing.

**The cause.** Each coordinator took its arbiter from its own settings, and for safety refused peers that had another.

**The fix.** The epoch decides: etcd if all its voting members have it, and otherwise Paxos, which all have. The ledger's protocol is raised, since an earlier release would not follow that.

**Tests:** `test_coordinators_serve_though_only_some_name_etcd`.

The new protocol also ends `mixed_releases_share_a_ledger`, in which an upgraded coordinator joined two of 0.5.0 and crashed them. Only its script shows that, since it needs both releases.
