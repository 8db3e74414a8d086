# `site reject` said "Declined" of a study that had published

Found by a model tester of the fixes to tables and sites. Script: `reject_after_sending`.

- **How it showed.** It exited with 0, and the site stayed in the result.
- **Cause.** The fix for [approval-cannot-be-taken-back](approval-cannot-be-taken-back.md) allowed a rejection after summaries had left.
- **Fix.** It still stops what is left, but says that some have gone, and exits with 1.
- **Test.** `test_a_rejection_says_if_summaries_have_already_left`
- **Cost.** None.
