# A study failed if a small hospital accepted new coordinators first (R1)

**Found by** a tester, as `small_hospital_accepts_first`. In the other order, the study published with everyone.

**Cause.** The small hospital sealed alone, while the others sent stopgaps with their own noise. Its total stayed closed, nobody was silent, and so the study ended.

**Fix.** If a sealed total is short, and hospitals that could share it have sent stopgaps, the study waits for those hospitals as it would for silent ones, and says so. Each is asked again when it has accepted.
A rule that can spare the small hospital still publishes after `wait_s`, and that hospital then stays out, in either order.

**Tests.** `test_a_small_site_that_seals_first_waits_for_the_others_to_seal`, `test_a_rule_that_can_spare_that_site_waits_only_for_wait_s`.
