# A seldom treated subgroup widens the other figures (W72)

**Found by** a tester of [the subgroups' models](../subgroup-models.md), which caused it (`seldom_treated_subgroup_widens_the_others`). **It is only partly fixed.**

**How it showed.** A subgroup with 2% treated made another 1.5 times as wide, and curves up to twice.

**Cause.** Its weights entered their scores.

**Fix.** Curves now take the headline's models. Subgroups on other columns have [models of their own](../models-for-each-subgroup-column.md). A profile that gives such a column stays wider.

**Test.** `test_a_seldom_treated_subgroup_does_not_widen_the_curves` and `test_a_seldom_treated_subgroup_does_not_widen_another`, and the expected failure `test_a_seldom_treated_subgroup_does_not_widen_a_profile_in_another`.
