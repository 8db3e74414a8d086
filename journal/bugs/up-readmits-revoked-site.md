# `up` signed a new certificate for a revoked site

Found by a model tester of the operator's tools. Script: `up_readmits_revoked_site`.

**Cause.** `up` enrols again whoever has outdated addresses, as when a port is taken, and never looked at revocations.

**Fix.** A member with no unrevoked certificate, by the authority and the coordinators' homes together, is not enrolled and gets no node.

**Test.** `test_up_neither_waits_for_a_revoked_site_nor_enrols_it_again`.
