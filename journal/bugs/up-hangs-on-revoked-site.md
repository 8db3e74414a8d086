# `up` waited for ever for a revoked site

Found by a model tester of the operator's tools. Script: `up_hangs_on_revoked_site`.

**Cause.** It waited for every site to be online.

**Fix.** [A revoked site gets no node](up-readmits-revoked-site.md). One that learns from the network that it has withdrawn is no longer waited for either.

**Test.** `test_up_neither_waits_for_a_revoked_site_nor_enrols_it_again`.
