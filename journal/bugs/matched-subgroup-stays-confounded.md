# A matched subgroup kept the whole cohort's matches

**Found by** a tester, with `matched_subgroup_stays_confounded`.

**How it showed.** Age swayed treatment only in those who were not frail. The frail got -0.10 for a true 0.

**Cause.** The subgroups' models were learned, but matching used the study's own score for every measure.

**Fix.** Each set of subgroups' models has its own matching. The script then gave -0.009 (-0.027 to 0.012).

We feared that the two matchings' chance difference would pass for confounding by the subgroup, and widen the headline. In 16 draws with two idle subgroups, mean widths fell by 7 to 8%, and no draw had a warning. Other changes to the allowances came between those two builds.

**Test.** `test_a_subgroup_that_is_prescribed_for_otherwise_is_matched_on_its_own_score`.
