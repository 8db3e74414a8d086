# Results showed counts under a hospital's raised `min_cell`

**Found by** the outside case `raised_min_cell_shows_small_counts`. With `min_cell = 50`, a study of that hospital printed counts of 18 to 27.

**Cause.** The floor that opens a total followed its sites, but the rule for showing a count used the constant 11.

**Fix.** Each total carries its sites' highest `min_cell`, and every function in `combining/totals/counts.py` now needs one, so no caller can leave it out. A count over several totals takes the highest,
since all of its patients may be at the strictest hospital. That covers Table 1, events, attrition, numbers at risk, trimming, cut outcomes and dry runs.

**What is left.** A bundle still holds the noisy sums themselves, as it does for counts under 11, and those reach the study's analyst and auditors.

**Test.** `test_a_raised_min_cell_hides_the_counts_that_the_default_shows`.
