# An old disk lost a published dictionary unnoticed

**Found by** a tester: `old_disk_loses_dictionary`. A new study then published without the dictionary. 0.5.0 has it too.

**The cause.** Marks covered a list of kinds of record, which lacked the dictionary's.

**The fix.** [They cover every kind but a list of upkeep](../marks-of-whole-histories.md).

**Test:** `test_a_loss_shows_though_the_last_write_is_made_again_and_others_follow`.
