# An edit made a site read its warehouse for ever

A tester of 0.7.0 found it (`changed_setting_rereads_warehouse_for_ever`): 12 readings and 13 copies in 45 s.

**Cause.** A load that found other rows was neither remembered nor deleted.

**Fix.** A load is vetted before its copy is kept, and the failure is noted. The case now has one reading and one copy. Every upgrade that changes the layout takes this path.

**Test.** `test_after_an_upgrade_a_copy_is_made_again_once_and_only_of_the_same_rows`.
