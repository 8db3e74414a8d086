# A site's backup from the middle of a study was never charged for it

Found by a model tester of the operator's tools. Script: `backup_in_mid_study_frees_budget`.

- **How it showed.** 8 studies of one patient ran with no approval, against 4 or 5.
- **Cause.** A study was noted as accounted for at its first round, but is charged at its last.
- **Fix.** It is noted with the answer that is charged. A refusal accounts only for a refusal.
- **Test.** `test_a_study_is_charged_if_another_copy_of_the_site_gave_its_estimate`
- **Cost.** None.
