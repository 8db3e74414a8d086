# A renewal overwrote the address of a proxy

A lead from a reviewer's reading, which its test reproduced.

- **How it showed.** `enrol accept` put the authority's addresses in `network.toml`, which a member behind a proxy cannot reach.
- **Cause.** Only a list that came with a call kept local addresses. A grant's was written whole.
- **Fix.** Both use `Network.updated`. A grant from another authority still replaces the list.
- **Test.** `test_a_renewal_keeps_the_address_of_a_proxy_until_that_coordinator_moves`
- **Cost.** A renewal no longer corrects a mistyped address, or spreads one that was changed by hand in the authority. Delete the member's `network.toml` before accepting.
- **What it broke.** `up` gave its members new ports by a grant, so it failed if last time's were taken. See [renewal-keeps-dead-port](renewal-keeps-dead-port.md). We first took that test's failure for a clash of ports.
