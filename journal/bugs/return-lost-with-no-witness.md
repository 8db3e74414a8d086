# With no site running, a restore lost a hospital's return

**Found by** reading the fix for `rejoined_hospital_vanishes_in_a_restore`, which relied on a witness.

**How it showed.** A hospital was out at the backup, came back, and was offline at the restore. Studies did not name it.

**Fix.** If most homes are new and no witness has called, `network confirm` doubts every departure. Each hospital that was out then holds up studies with no coverage rule, until it calls or is removed again.

**Still open (L17).** Homes from a snapshot look current. To cover them, every restore with no witness would have to raise that doubt.

**Test.** `test_a_return_is_not_lost_in_silence_though_no_site_ran_through_the_restore`
