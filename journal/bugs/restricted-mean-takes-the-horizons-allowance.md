# The curves allowed only for the bias at the horizon

**Found by** a tester of 0.7.0, with the script `restricted_mean_takes_the_horizons_allowance`.

**How it showed.** Frailty confounded the study and was only a subgroup. Nearly everyone had died by the horizon, where the bias was 0.04. Early on it was 0.21, and the restricted mean was -44 days (-45 to -30) for a true 0.

**Cause.** Each figure of the curves took a share of the headline's allowances, by the risk that had accrued. The hazard ratio took as many standard errors as the headline. A bias can be large early and nothing at the horizon, so no rule can carry it over.

**Fix.** The bias is measured on the figure itself, wherever it can be.

- **A subgroup's column.** Sites send the headline's rates and intervals again under the weights that read the subgroups. They have the bounds of the first, at least as much noise, and are charged like the means that were already sent twice. Each curve point, time lost and ratio allows for its own move, if that is beyond chance. Late points have little bias but less error, and with that test alone they were up to 4.7 standard errors off. So once any point is clearly moved, the others allow for their own move and its noise. The script now gives -43 days (-45 to 1), and the same world's hazard ratio is 1.53 (0.99 to 1.55).
- **A lacking covariate.** Each of those figures allows for its own gap between the lacking sites and the rest, if that is clear.
- **Strata and matching.** What they leave lies mostly among the sickest, whose events come first. With a risk of only 26%, five strata gave a restricted mean of -6.1 days (-7.2 to -0.9). Sites now send the imbalance in the predicted chance of each kind of ending, in each tenth of the horizon. It has no outcome in it, a patient's entries are bounded in length, and it is charged. The same study gives -5.9 (-7.0 to 0.6). Its hazard ratio covered already, at risks of 26, 82 and 96%.

A secondary outcome's hazard ratio still takes what a subgroup's column does to its risk at the horizon.

**Test.** `test_a_subgroup_that_confounds_the_early_risks_is_allowed_for`, `test_the_curves_allow_for_the_imbalance_that_strata_leave_at_each_time` and `test_a_lacking_covariate_that_confounds_only_the_early_risks_is_allowed_for`.
