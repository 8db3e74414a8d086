# A restore lost a policy that was kept without the table

Found by a model tester of the fixes to the operator's tools. Script: `denial_without_table_lost_by_restore`.

- **How it showed.** The running node never sent it again, and its standby answered for the denied column.
- **Cause.** The fix for [policy-not-kept-without-table](policy-not-kept-without-table.md) sent each policy once.
- **Fix.** The node asks again whenever the network's record of it changes.
- **Test.** `test_a_policy_that_was_kept_without_the_table_is_sent_again_after_a_restore`
- **What failed first.** Noting the policy as kept once it was sent. A restore before the next poll then went unnoticed, so the node now confirms it.
- **Cost.** One call when the table goes, and one for each new record while it is away.
