# Table 1's margins ignored repeated patients

**Found by** a model tester of the statistics, with `table_one_repeated_rows`. 13 of 24 means were outside their margins.

**The cause.** A large site's sample is of whole patients, but was taken for one of rows. **The fix.** Such a site sends the mean, over rows, of their patient's rows, and method 4 multiplies the sampling variance by it. The plain mean would be half as large for uneven visits. One of 24 is now outside.

**The cost.** The margin is too wide for a covariate that changes from visit to visit.

**Test:** `test_table_ones_margins_allow_for_a_sample_of_whole_patients`.
