# Two roots, and revocation in the ledger

etcd can only be told to trust a root, not a role. With one root, any site's certificate could write to the arbiter.
So a network has two, and one signs coordinators alone. That also lets members skip host-name checks safely, since
nothing else can chain to it. An intermediate under one root would have needed partial-chain support in Go and
OpenSSL alike, for no gain.

| Revocation by | Trouble |
|---|---|
| A list in the TLS context | Checked only at the handshake, and a site's connection lasts for days. The file must also reach every coordinator |
| Short-lived certificates | Puts the authority online, and rests on clocks |
| **A ledger record, checked on each call** | Chosen: it holds on every coordinator from the moment that it is acknowledged |

A call that changes something takes a view first. A read takes one anyway, so it is checked afterwards, and pays nothing.
Open connections are cut when the record arrives.

We first let a coordinator be revoked like anyone else. That would have closed its public port to it and left the
ledger's port, etcd and every site trusting it: a command that says "revoked" and protects nothing. It is now refused,
with the real remedy, which is a new authority.
