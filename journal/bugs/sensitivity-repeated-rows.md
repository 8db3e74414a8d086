# Sensitivity bounds were too narrow with repeated rows

**Found by** a model tester of the statistics, with `sensitivity_repeated_rows`. With four rows a patient, the bias at a strength of 3% was 0.014 for 0.028.

**The cause.** The residual variance was worked out from sums over rows and a weight over patients. **The fix.** A site sends the mean of (Y - m)^2, with noise, drawn towards what its risks imply. The script now gives 0.0281.

**The cost** is 0.005 of mu squared.

**Test:** `test_the_sensitivity_analysis_has_the_outcomes_own_residual_variance`.
