# A full home silenced sites, and its coordinator seemed healthy

**Found by** a tester: `full_home_silences_sites`. Sites showed as offline.

**The cause.** No exchange is acknowledged until most homes have its entries. The failure was reported to nobody but the site.

**The fix.** The coordinator is sick until its home takes them. A site whose own decision is not yet safe must wait. At first all others did too, since each exchange waited for every site's entries. It now waits only for its own.

**Tests:** `test_a_coordinator_is_sick_while_its_home_cannot_keep_a_decision`, `test_one_hospitals_decision_that_no_home_has_room_for_silences_no_other`.
