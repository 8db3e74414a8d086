# A site sealed to added coordinators unasked

**Found by** the list of known bugs: `site_seals_to_added_coordinators_unasked`. A network grew from one to three, and every hospital sealed its exact sums to them.

**The cause.** The first list was compared with `network.toml`, which the coordinators themselves update.

**The fix.** It is compared with the grant. A node whose grant has fewer than three enters an empty acceptance as it starts, so a standby with a later grant asks too.

**Tests:** `test_coordinators_that_were_added_since_the_grant_wait_for_the_hospital`.
