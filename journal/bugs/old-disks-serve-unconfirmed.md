# Old disks denied and accepted studies on no evidence

**Found by** the list of known bugs: L7, and what remained of L3.

**The cause.** Several coordinators served as soon as their disks agreed. A lone one served once half of the sites had called, though those that call an old disk are the ones that know no better.

**The fix.** After any start from disks alone, `cluster/cold_start.py` waits for a site that kept watch, every site, or an operator. [What cannot be fenced](../witnessed-restores.md#limits) keeps its two expected failures, which ask the ledger to know by itself.

**Tests:** `test_disks_are_taken_for_current_on_the_word_of_a_site_only_if_it_kept_watch`.
