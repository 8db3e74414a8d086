# A subgroup could be defined by a secondary outcome (W44)

**Found by** a tester, in [the second use of totals](../second-use-of-totals.md).

**How it showed.** It got an estimate and no warning, though the treatment decides who is in it.

**Cause.** Only the main outcome and the competing event were looked for in subgroups, and only in survival studies.

**Fix.** A study of any kind is refused if a subgroup tests the columns of a secondary outcome, other than for blanks.

**Test.** `test_a_subgroup_may_not_be_chosen_by_a_secondary_outcome`.
