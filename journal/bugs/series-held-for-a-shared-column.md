# The budget held an honest series whose outcome read a column of its cohorts

**Found by** the project's developers. Of 30 studies, 19 were answered. Such a column is charged both for the outcome's sums and for the cohorts' counts: 5.97 against a budget of 4, where the outcome's own column had 3.30.

**The fix.** The variants of such a series count twice towards its `noise`, which may now be up to 8.

**A wrong guess** was that the charge was too high, and that the two should not be added. By the column's real values this series costs 3.75, but a like one costs 5.04, so the budget was right.

**The cost.** These series have up to twice the noise's variance, and more from 5 variants on.

**Test:** `test_a_series_whose_outcome_reads_a_column_of_its_cohorts_is_not_held`.
