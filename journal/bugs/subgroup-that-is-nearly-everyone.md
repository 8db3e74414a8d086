# A subgroup that is nearly everyone allowed nothing for the few outside it

Found by a model tester of the estimates. Script: `subgroup_nearly_all`.

**How it showed.** At sites of 700, 2.5% were outside a subgroup and responded otherwise. It was -0.897 (-0.963 to -0.830) for -1.

**Cause.** Where too few are outside a subgroup to be hidden, a site sends its whole cohort in its place. The interval took that for the subgroup.

**Fix.** Such a site's total allows for 21 patients whose effect is two of the outcome's standard deviations away. The script's two draws are 1.2 and 1.4 standard errors out.

**Not built.** The site cannot say how many are outside, or what their effect is. Leaving it out would lose a subgroup that is truly everyone there.

**Test.** `test_a_subgroup_allows_for_the_few_outside_it_where_the_cohort_stands_for_it`.

**Cost.** The script's interval is 2.6 times as wide. The allowance is the same in total at a site of any size, and is made even if nobody is outside. It assumes the default smallest cell.
