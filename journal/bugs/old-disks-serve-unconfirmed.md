# Old disks denied and accepted studies on no evidence

**Found by** the list of known bugs: L7, and what remained of L3.

**The cause.** Several coordinators served as soon as their disks agreed. A lone one served once half of the sites had called, though those that call an old disk are the ones that know no better.

**The fix.** After any start from disks alone, `cluster/cold_start.py` waits for a site that kept watch, every site, or an operator. [What cannot be fenced](../witnessed-restores.md#limits) keeps its two expected failures, which ask the ledger to know by itself.

**Tests:** `test_disks_are_taken_for_current_on_the_word_of_a_site_only_if_it_kept_watch`.

A tester found two gaps, which the same test now covers. A site kept watch over a ledger that was itself in doubt, and so vouched for it at the next restart (`second_restart_vouches_for_old_disks`).
And such a ledger still published a pending study, as a rival of an acknowledged version (`old_disks_publish_while_in_doubt`). Its answers now begin no watch, and it closes no Score round.
