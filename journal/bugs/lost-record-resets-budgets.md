# Losing a site's record gave every analyst a new budget

**Found by** the project's developers, and recorded as a limit in 0.3.0. Removing `record/site.sqlite` was enough.

**The fix.** When the site catches up, the network also lists the studies that it answered. It charges each recent one that its record has not seen, at the most that it could have cost. Holding every study for 30 days was rejected: a lost disk may cost time, but should not stop a site.

**The cost.** A large site is overcharged for those 30 days. An old `policy.toml` was [a separate bug](old-disk-brings-old-policy.md).

**Test:** `test_a_site_that_has_lost_its_record_hands_out_no_new_budget`.
