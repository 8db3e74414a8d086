# A standby that had gone, or a third restore, left a site's old registration standing

**Found by** a model tester of the core, in `standby_keeps_old_registration` and `third_restore_old_registration`. The network held 990 rows for a running site of 40,000. When that went offline, a study that needs 80% of patients published with 33%.

**The cause.** So that two copies of a site would not take turns for ever, a node replaced any one strange registration only once in its run. The other copy then had the last word, even after it had stopped. So had a backup that was restored twice.

**The fix** (`site/node.py`). A poll tells the registered rows, and a node always replaces fewer than its own, so two copies settle on the larger table. It forgets what it has replaced when the register goes back, and after an hour.

**The cost.** Two copies whose registrations differ write up to about two more an hour. A larger registration of a copy that has gone can stand for that hour.

**Tests:** `test_another_copy_has_the_last_word_only_for_a_while_and_never_with_fewer_rows` and `test_a_site_registers_again_when_a_restore_brings_back_an_entry_that_it_has_replaced`. Both scripts now pass.
