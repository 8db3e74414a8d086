# A removed coordinator's key could still read and write the ledger

**Found by** the project's developers, and recorded as a limit in 0.3.0.

**The cause.** Every port trusted the coordinators' root, and consulted no list.

| Door | Now |
|---|---|
| The ledger's port | It admits only the names that vote or are wanted, on open connections too |
| etcd's ports | They trust the certificates of the epoch's voters, which travel in the epoch, and not the root. etcd 3.4 can allow only one name, and a revocation list would miss any certificate that nobody has seen |
| The public port | It refuses a name that has been removed, unless the certificate is newer than its list |
| Sites and clients | The handshake fails unless the certificate has a name on their list |

**A wrong turn.** The public port first refused a removed name outright. An old home from between a shrink and a new growth then refused the very message that tells it of the others.

**The cost.** Each heartbeat carries the certificates, about 0.7 kB a coordinator. A member that was away [could not use](replaced-at-same-address.md) a coordinator that had taken over a known address under a new name.

**What remains.** A member or an old home that has not heard of the removal still trusts them.

**Tests:** `test_a_removed_coordinators_key_opens_nothing`, and `test_a_certificate_of_a_coordinator_that_is_not_listed_is_sent_no_call`.

Once the simulator's replicas refused unknown callers too, 2 of 200 `resize` schedules stalled: its lists did not name the voters who were leaving, as real ones do, so blank newcomers refused them. With that added, 300 passed, those two among them.
