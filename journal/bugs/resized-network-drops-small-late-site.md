# A small late hospital stayed out after a change of coordinators

**Found by** a tester: `resized_network_drops_small_late_site`, what remained of R1 and part of R17.

**The cause.** A seed's noise needs one coordinator that holds that seed of every site. Each list of seats was dealt by itself, so two deals could leave a seed no common holder.

**The fix.** Each seed has one order of the first five seats, whatever the list. Lists that use a sixth seat are dealt as before, since ten seeds' orders were not found that keep every pair of those from holding all.

**Tests:** `test_sites_that_sealed_before_and_after_a_growth_can_share_a_total`, and the test after it.
