# A full home silenced sites, and its coordinator seemed healthy

**Found by** a tester: `full_home_silences_sites`. Sites showed as offline.

**The cause.** No exchange is acknowledged until most homes have its entries. The failure was reported to nobody but the site.

**The fix.** The coordinator is sick until its home takes them. The sites still wait, as they must while a decision is not safe.

**Tests:** `test_a_coordinator_is_sick_while_its_home_cannot_keep_a_decision`.
