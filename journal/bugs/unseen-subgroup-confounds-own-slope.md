# A hospital that never treated a subgroup got wrong profiles

**Found by** the list of known bugs (W10, T14).

**Cause.** A site's own slopes are measured against what the shared models expect. Those know nothing of a subgroup whose column is no covariate, so the site's way with that subgroup passed for a slope.

**Fix.** With such a subgroup, the data cannot tell the two apart. The estimate then follows the network's shape, and the interval spans both.

**Test.** `test_a_subgroup_that_a_site_does_not_send_goes_with_the_modifiers_as_elsewhere`, restored to its first form.
