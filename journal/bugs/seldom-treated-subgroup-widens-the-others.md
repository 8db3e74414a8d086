# A seldom treated subgroup widens the other figures

**Found by** a tester of [the subgroups' models](../subgroup-models.md), which caused it (`seldom_treated_subgroup_widens_the_others`). **It is only partly fixed.**

**How it showed.** A subgroup with 2% treated made another 1.5 times as wide, and curves up to twice.

**Cause.** Its weights entered their scores.

**Fix.** Curves now take the headline's models. Another subgroup whose column is no covariate stays wider. That needs a run of the learner for each column, which a study's rounds and privacy budget cannot afford. Listing the other column in `covariates` avoids it.

**Test.** `test_a_seldom_treated_subgroup_does_not_widen_the_curves`, and the expected failure `test_a_seldom_treated_subgroup_does_not_widen_another`.
