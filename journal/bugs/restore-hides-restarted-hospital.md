# A restore hid a newer hospital whose node had been restarted

**Found by** a tester: `restore_hides_restarted_hospital`. A study with no rule published on 3,007 of 9,000 patients, with no warning.

**The cause.** [The first fix](restore-hides-newer-hospital.md) told a hospital that had joined from one that never started by a tally, which is only in memory.

**The fix.** Two things that outlast a restart now tell it too. The site keeps the size that it last registered, and repeats it in each exchange. Doing so only while in doubt failed, as the exchange that brings the doubt is the last. And the restore notes the sites whose machines the homes knew.

**Tests:** `test_a_running_hospital_that_joined_after_the_backup_is_listed_while_it_is_in_doubt` and `test_a_hospital_that_neither_backup_nor_home_knows_is_listed_at_its_own_size`.
