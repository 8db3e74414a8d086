# The check of bias passed a study whose interval had moved by seven standard errors

**Found by** a tester of 0.7.0, with the script `bias_check_passes_confounded_strata`.

**How it showed.** `model_bias` said that the interval allows 0 for bias, and no warning spoke of the strata.

**Cause.** It read only the learner's evidence.

**Fix.** It counts the imbalance too, and names the remedies for that when it is the larger part.

**Test.** `test_the_check_of_bias_counts_the_imbalance`.
