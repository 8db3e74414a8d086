# Newcomers that were given a backup went on without the voters that they replaced

**Found by** a second model tester of the operator's tools, with `seeded_newcomers_overrule_voters`. c4 and c5 were to replace c2 and c3. They and c1 started from the nightly backup, and served it: 6 of 9 copies were lost, while c2 and c3 held them.

**The cause.** A restored or empty store took those who were *wanted* as its voters, so it never asked those who were leaving and still voted. The first fix of [restore-during-growth-waits](restore-during-growth-waits.md) had made that worse: c1 would have presumed itself alone.

**The fix.** Those who are leaving count as voters, and must witness a cold start, unless the store holds the record of that very list and names other voters. An old folder of one voter had the same hole, and the same rule closes it.

The list used to keep `leaving` until the next change, so a later restore would have waited for machines that were long gone. A coordinator now deletes them from its home once an epoch without them has served, and `shrink` deletes them from the authority.

**The cost.** A restore during a shrink waits for those who are leaving. So does one from a backup that is older than a shrink, on a machine whose list still names them; `leaving` must then be deleted by hand.

**Tests:** `test_newcomers_that_were_given_a_backup_wait_for_the_voters_that_they_replace`, `test_an_old_folder_of_one_voter_waits_for_those_who_are_still_leaving` and `test_a_restore_waits_for_nobody_who_has_lost_its_vote`.
