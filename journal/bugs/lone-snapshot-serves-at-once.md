# A snapshot of a lone coordinator denied studies

**Found by** the list of known bugs: L3. It also accepted studies that were later set aside.

**The cause.** It waited for a member only if an inode said that its home was a copy, and then any one site would do.

**The fix.** After every start it denies no study, and takes nothing that only the ledger keeps, until half of the sites or an operator have called. One site is too little, since those that call an old lone disk are just those that missed the growth. If half have missed it, [nothing can tell](lone-home-ignores-members-list.md).

**Tests:** `test_a_lone_coordinator_denies_and_accepts_nothing_on_the_word_of_its_own_disk`. `test_a_home_of_one_voter_that_nobody_can_reach_denies_nothing` is still expected to fail: it asks the ledger not to serve, and the ledger must serve to hear the members.
