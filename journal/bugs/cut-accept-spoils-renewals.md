# A coordinator with a half-installed key spoiled members' certificates

**Found by** a tester, as `cut_accept_spoils_renewals`. `enrol accept` was interrupted on a running coordinator, and members that it then renewed were locked out.

**Cause.** It signed with its old key, under the new key's issuing certificate.

**Fix.** It renews nothing unless the two match. It answers "unavailable", so the member keeps its certificate and tries later.

**Test.** `test_a_coordinator_whose_new_key_is_half_installed_spoils_no_certificate`.

The member now checks the chain too, before it replaces its only certificate: `test_a_member_keeps_its_certificate_if_a_renewal_was_signed_with_the_wrong_key`.
