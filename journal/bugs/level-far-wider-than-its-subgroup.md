# A modifier's level was many times as wide as the same subgroup

**Found by** a model tester of the estimates, as a lead of 5.6 times.

**How it showed.** Beside a numeric modifier, a flag's point on its curve was 2.7 to 82 times as wide as the subgroup of the same patients. It was worst where the number's effect was jagged.

**Cause.** The interval had the variance of all that the basis omits, which is right for one patient. A level is a term of the basis, so that sums to nothing over its patients.

**Fix.** For a category's curve, that variance at most doubles the sampling variance. The ratio is now 1.3 to 1.5. Four levels in five kinds of network covered in 97% to 100% of 60 draws.

**What failed.** Dropping it gave ratios of 1.0, but two of those 20 covered in 83%. One was the reference level, among small sites that count their rare levels as it.

**Test.** `test_profile_populations.py::test_a_level_is_about_as_wide_as_the_same_subgroup_however_jagged_another_modifier_is`

**Cost.** None. `predict` keeps the whole variance.
