# The mean over hospitals took a shared allowance for independent errors

**Found by** a tester of 0.7.0, with the script `equal_hospitals_averages_bias_away`.

**How it showed.** Six like hospitals gave 0.07 (0.05 to 0.09) for 0, beside a headline of 0.07 (-0.01 to 0.08).

**Cause.** It added the squares of the hospitals' half-widths, and centred the result. The effect of a site too small for its own, and `predict --site`, did the like.

**Fix.** All three use [one type for a figure](../one-type-for-a-figure.md). The mean has at least the network's allowances, since one site's sums may be too noisy to show what all share. Copies' errors now add in full too.

**Test.** `test_equal_weights_do_not_average_a_shared_allowance_away`, `test_equal_weights_count_copies_once` and `test_a_site_with_no_effect_of_its_own_borrows_the_allowance_too`.
