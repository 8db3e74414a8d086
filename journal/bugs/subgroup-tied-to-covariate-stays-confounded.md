# A subgroup that went with a covariate stayed confounded

**Found by** a tester of [the first fix](subgroup-column-is-not-adjusted.md) (`subgroup_tied_to_covariate_stays_confounded`).

**How it showed.** With frailty that went with age, the frail had -0.10 ± 0.12 for a true -0.5.

**Cause.** I had reasoned that scaling tilts both arms alike. That holds only if the shared propensity has the right slopes, and age's slope had taken up frailty's.

**Fix.** Each site refits the propensity on both sides of such a subgroup, on three indices: the shared log odds, the prognosis, and the chance of being in the subgroup. The scaling stays, and makes up for what a tiny site cannot fit.
What the refit moved corrects the contrast with the rest, and is an allowance for profiles. The script now gives -0.47 and -0.48. It costs such a study a further pass over the rows.

The models of censoring still did not see the subgroup (W67), so [a second set of models](../subgroup-models.md) has since replaced the refit.

**Test.** `test_it_may_go_with_a_covariate`.
