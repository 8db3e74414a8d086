# A filler of ones was called a reversed flag

**Found by** the list of known bugs (P10).

**How it showed.** A site with 1 for all but ten patients was told that 0 and 1 seemed to be swapped.

**Cause.** Any site without the usual value got that reason.

**Fix.** A swap would leave that value to those who have the other elsewhere. If they would be 50 or more, the reason is that nearly everyone has one value. The same sites are refused.

**Test.** `test_a_filler_of_ones_beside_ten_true_values_is_named_as_the_cause` in `tests/cohort/vetting/test_constant_outcomes.py`.
