# A site that had withdrawn and stopped was a member again after a restore

**Found by** the project's developers, as what was left of [the fix for restores](restore-leaves-old-registration.md). Studies with no `[coverage]` then waited for it for ever.

**The cause.** Only the ledger and the site knew of the withdrawal.

**The fix** (`cluster/withdrawals.py`). Each coordinator keeps withdrawals and removals in its home, with the hashes of the site's earlier records. If its ledger ends with one of those at a start, it writes the withdrawal
again before anybody is served.

**Not chosen.** Comparing the records' numbers. They are used again after a restore, so a coordinator that started late could have put out a site that had just rejoined.

**What remains.** If every home is new or as old as the backup, nothing that is running knows. No fix is possible at the restore: the backup, the authority and the new homes have the same bytes whether the site withdrew or only stopped, and a stopped site must be waited for.
The authority cannot carry it as it does revocations, since a hospital withdraws without it. Other members' marks would have to list every site that has left, and would still come only after the first call. The site repeats its withdrawal if it is started.

A coordinator that was down from before a site's return until a restore repeats the withdrawal, until the site next registers.

**Tests:** `test_a_site_that_withdrew_and_stopped_is_no_member_after_a_restore`, and `test_a_home_repeats_a_withdrawal_only_to_a_ledger_from_before_it`. Expected to fail: `test_a_withdrawal_outlasts_the_loss_of_every_machine`.
