# One concept of many can hold an outcome's events in an absent table

**Found by** a tester (`spare_descendant_holds_outcomes`). **It is open** (W63). The result was -0.144 (-0.158 to -0.129) for -0.2.

**Cause.** Up to 5% of a set's concepts may belong in a table that the site lacks, since large sound sets always have a few. The site cannot know how much they are used.

**Next.** Other sites can, so the combiner should compare. That has not been tried.

**Test.** `test_an_outcomes_one_descendant_in_an_absent_table_is_accounted_for`, an expected failure.
