# Damage to a site's database was read as data

**Found by** a tester: `damaged_budget_row_declines_all`, `zeroed_block_stops_site_for_good`. The site declined every study, or died at each start.

**The cause.** Only damage that SQLite reports set the file aside, and SQLite has no checksums.

**The fix.** Triggers keep a checksum of each table but `bodies`, and it is checked whenever the file is opened. Checks at each reader would miss a changed digit. Damage under a running node is found at its next start.

**Tests:** `test_damage_that_sqlite_reads_as_other_values_is_found`.
