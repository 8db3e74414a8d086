# `network remove` of a site that ran 0.3.0 was undone within seconds

**Found by** a model tester of the operator's tools, in `outdated_site_cannot_be_removed`. After the coordinators were upgraded, default studies waited for a hospital that was not. The command said that it was out until a restart, but it came back at once.

**The cause.** Staying out was left to the node, and one of 0.3.0 registers whenever the network lacks it.

**The fix** (`coordinator/services/sites.py`). A registration states its protocol. One of an earlier protocol does not end an operator's removal, and gets a 409 that says why. The command says that such a site rejoins once it is upgraded. The reply `withdrawn` would not do: the node would take it for its hospital's own withdrawal, and keep to it after the upgrade.

**The cost.** A removed site that returns on an earlier release stays out, where it would have been listed as `outdated`. It could answer nothing in either case.

**Test:** `test_an_outdated_site_that_is_removed_stays_out_until_it_is_upgraded`. The script, with a real node of 0.3.0, now passes.
