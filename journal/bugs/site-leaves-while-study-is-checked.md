# A study published without a required site that withdrew as it was submitted

Found by a model tester of the core. Script: `required_site_withdraws_during_submit`.

- **How it showed.** The site was not listed, and `required` counted as met. If it was the study's only site, the study stayed queued.
- **Cause.** The sites were checked before two waits, and listed after them.
- **Fix.** They are listed at the moment of the check. One that leaves later is a participant that has withdrawn.
- **Test.** `test_a_site_that_leaves_while_a_study_is_checked_is_not_dropped_silently`
- **Cost.** A site that joins during the check is not in that study.
