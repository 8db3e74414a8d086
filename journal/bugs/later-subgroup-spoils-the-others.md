# A subgroup that follows treatment made sound figures wrong (W72)

**Found by** a tester of [the subgroups' models](../subgroup-models.md), which caused it (`later_subgroup_spoils_the_others`).

**How it showed.** With a subgroup by intensive care, the effects in diabetes and by sex were about 0.00 ± 0.025, for -0.099.

**Cause.** They were all adjusted for intensive care, through which the drug worked.

**Fix.** Sites send the profiles' sums under both sets of models, and curves take the headline's. Subgroups on different columns now have [models of their own](../models-for-each-subgroup-column.md), which give their estimates. Their intervals span the effect given the other columns too, as the headline's does.

**Test.** `test_a_subgroup_that_follows_treatment_does_not_make_sound_figures_wrong`.
