# A subgroup stayed withheld after a late site filled its empty arm

**Found by** a tester of [the subgroups' models](../subgroup-models.md), which caused it (`late_site_leaves_subgroup_barred`).

**How it showed.** Only a late hospital treated patients with kidney disease, and the subgroup without it got no effect.

**Cause.** The plan had barred the subgroup, and no count that was checked had grown.

**Fix.** A barred subgroup whose sums open with a late site is a misfit, so the study is planned again.

**Test.** `test_a_late_site_that_treats_a_barred_subgroup_is_a_misfit`.
