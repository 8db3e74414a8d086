# The steps for a stolen key stopped all sealing

**Found by** a tester, as `readded_coordinator_stops_sealing`. After a coordinator was removed and added again, running sites would not seal, even once they had accepted the list.

**Cause.** Sites fetch the committee when its digest changes, and the digest left out the certificates. The coordinator had also kept its envelope key, which the thief would have too.

**Fix.** The digest covers the certificates. A coordinator makes a new envelope key when its certificate is of a new generation.

**Tests.** `test_a_new_certificate_changes_the_digest_by_which_sites_fetch_the_list`, `test_a_coordinator_keeps_its_envelope_key_over_an_upgrade_but_not_once_it_is_added_again`.
