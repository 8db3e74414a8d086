# A renewal that was accepted after a move cut a coordinator off

**Found by** a model tester of the core, in `renewal_accepted_after_move`. The coordinator said only that it was catching up, for good, and one more death stopped the network.

**The cause.** The renewal was signed before the move, so its certificate named the old host. `enrol accept` kept the later list, but installed that certificate, and no peer could dial it.

**The fix** (`identity/home.py`). A grant is refused if the home's list has since given the coordinator another host. Nothing is lost: the move's grant is for the renewed key.

**Not chosen.** Comparing the certificate with `network.toml` at each start would stop a sound coordinator whose own entry has been edited by hand.

**Test:** `test_a_grant_from_before_a_move_spoils_no_certificate`. In the script, a study now takes 1.0 s with one of three dead.
