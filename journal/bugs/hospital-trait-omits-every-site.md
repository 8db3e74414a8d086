# A modifier that is constant within each site was said to leave out every site

**Found by** a model that reviewed recent fixes, as a lead.

**How it showed.** A hospital's own trait, such as its region, got a curve, yet `omissions` listed every site for it.

**Cause.** A site that replaces all of a modifier's flags by constants counted as left out. But the curve compares such sites when their constants differ.

**Fix.** They are listed only if all of them have the same level. Estimates of methods 1 to 3 keep their lists.

**Test.** `test_modifier_levels.py::test_a_hospitals_own_trait_leaves_out_no_site_that_its_curve_rests_on`

**Cost.** Beside such sites, one that hides a few patients of another level is not listed either. The two send the same sums.
