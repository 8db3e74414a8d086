# The budget held honest studies of death where one patient had a rare disposition

**Found by** a model tester of privacy and the recent fixes. Studies with the cohort `disposition <> 'transfer'` were held from the 14th to the 23rd on, at a site where one or two patients had `ama`.

**The cause.** [An earlier fix](patient-hidden-by-a-formula-or-list.md) sets aside each common value of a tested column that fixes the outcome. Every common disposition does, so the patient with the rare one was left alone in the sum.

**The fix.** A column marks no kinds if they would hold over nine tenths of the rows, with more than one value of the summed column. It restates that column, and whoever knows it has no need of the sums. The tester's 25 studies are answered.

**The cost.** A formula can hide a patient among the kinds of such a column, as it could before the earlier fix.

**Test:** `test_a_rare_value_of_a_column_that_gives_the_outcome_holds_no_study`.
