# Table 1 missed the mean of a count that is nearly always 0

**Found by** a tester (`table_one_mean_of_rare_count`): 0.1117, with a margin of 0.0014, for 0.0891.

**Cause.** Table 1 adds up decoded codes. A knot's code need not be whole, so 0 was rounded to a code that decoded to a few hundredths. Over 99% of the rows had that same error, so it did not average out.

**Fix.** `Number.standard_values` gives each knot's code the knot's own value. Any heap of patients is a quantile, and so a knot.

**Test.** `test_table_one_has_the_mean_of_a_count_that_is_nearly_always_zero`.
