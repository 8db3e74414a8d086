# A large subgroup's contrast magnified the bias, and not its allowance

**Found by** a tester of 0.7.0, with the script `contrast_shrinks_the_allowance_for_bias`.

**How it showed.** With strata and no effect, nine tenths of the patients differed from the rest by -0.17 (-0.20 to -0.14).

**Cause.** The rest were worked out from the subgroup and the whole, whose weighted means do not add up. The gap was divided by a tenth, but the allowance was not, and only the larger of the two sides' allowances counted.

**Fix.** The rest come from the means less their imbalance, which do add up. They hold whatever allowance the whole has and the subgroup lacks. The two sides are then subtracted in [one type for a figure](../one-type-for-a-figure.md), so opposite biases add. The script now gives -0.002 (-0.017 to 0.019).

**Test.** `test_a_large_subgroups_contrast_does_not_magnify_the_imbalance`.
