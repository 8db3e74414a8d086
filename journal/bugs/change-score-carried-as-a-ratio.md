# A change score with a discordant site was three to four times too wide

Found by a model tester of the fixes to the estimator. Script: `change_score_discordant_wide`.

- **How it showed.** (-0.54, -0.16), where it had been (-0.27, -0.16). Adding 8 to the outcome undid it.
- **Cause.** The allowance for a replaced site's sicker patients let the effect carry over as a ratio of means, and these were near 0.
- **Fix.** A negative mean shows that the outcome is no amount, so it has no ratio.
- **Test.** `test_a_change_score_is_not_carried_over_as_a_ratio`
- **Cost.** None.
- **Left.** A change whose mean is just above 0 looks like a rare cost, and stays wide.
