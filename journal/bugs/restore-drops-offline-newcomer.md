# A restore dropped an offline hospital that had joined since the backup

**Found by** a tester: `restore_drops_offline_newcomer`. A study with no coverage rule published as complete, without two thirds of the patients. 0.5.0 has it too.

**The cause.** The coordinators' homes knew of the hospital, but it was listed only once it called.

**The fix.** The restore lists it. The homes now keep a bound on each site's size, rounded up to two figures so that a growing table seldom adds a note. Without that it counted as a billion rows (R24).

New homes know nothing of it. So the sites' tally also counts the sites that the network has heard from. If any is missing, the network serves only after `network confirm`, which lists every site that the authority has enrolled.
Counting only registered sites failed its test: a witness that had never registered was listed as it called, and made up the number.

**Tests:** `test_an_offline_hospital_that_joined_after_the_backup_stays_a_member`, `test_a_network_on_new_homes_does_not_serve_without_an_offline_hospital_that_it_has_forgotten`, `test_a_forgotten_hospital_has_no_made_up_size_though_only_its_standby_calls`.
