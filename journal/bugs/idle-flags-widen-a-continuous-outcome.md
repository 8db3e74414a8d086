# Thirty idle flags made a continuous outcome's interval 10 to 12 times as wide

Found by a model tester of the last fixes to estimates. Script: `rare_flags_blow_up_continuous`.

- **How it showed.** Weight, with its baseline as a covariate, at eight sites of 400: (-3.97, 1.46), where it had been (-1.49, -1.02).
- **Cause.** [The allowance for rare flags](rare-flags-both-ways.md) was scaled by the outcome's whole spread, of which the baseline explains nearly all.
- **Fix.** It is scaled by the residual spread. That draw is now (-1.89, -0.61).
- **Test.** `test_idle_flags_are_allowed_only_the_variation_that_the_models_leave`.
- **Cost.** It is still 2.7 times as wide as with no allowance, so the script, which allows five standard errors each side, still fails.
