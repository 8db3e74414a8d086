# A renewal kept a local network's old port

Found by a model tester of the fixes to the operator's tools. Script: `renewal_keeps_stale_address`.

- **How it showed.** After `up` took new ports, a second analyst renewed, and still dialled the old one. 0.3.0 gave it the new one.
- **Cause.** The fix for [renewal-overwrites-proxy](renewal-overwrites-proxy.md) took the old port for a proxy's, as `up` raises no revision.
- **Fix.** A grant of a network that is all on 127.0.0.1 replaces the list. `up` no longer writes its members' lists itself.
- **Test.** `test_a_renewal_brings_a_local_networks_new_port`
- **Cost.** As in 0.3.0, a renewal overwrites the address of a tunnel to such a network.
