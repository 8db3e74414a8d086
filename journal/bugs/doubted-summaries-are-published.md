# A site in doubt was in a new version

**Found by** the list of known bugs: L6, `restore_publishes_withdrawn_site`. After a restore had lost a withdrawal, a late site added a version that used the summaries of the hospital that had left.

**The cause.** A doubt was checked only as an answer arrived.

**The fix.** The basis on which a round closes now names the sites in doubt whose summaries it holds, and no round closes while there is one. Leaving them out instead would open a sealed total without a site and later with it. So a lenient study waits too, until the hospital confirms or is removed.

**Tests:** `test_the_summaries_of_a_site_in_doubt_are_not_used_until_it_confirms`.
