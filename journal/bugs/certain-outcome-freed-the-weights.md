# Where nearly everyone had the main outcome, balancing wrecked the weights

**Found by** the random studies of `benchmarks.accuracy.every_figure`.

**How it showed.** A hazard ratio was 0.55 (0.52 to 0.58), for 0.74. In another study, a secondary outcome's risk was nine standard errors off. The weights of one site's 12,141 patients added up to 24,376 in one arm, and 10,719 in the other.

**Cause.** Balancing counts each row by the slope of its main outcome's risk. With a risk near 1 that is next to nothing for most rows, so their weights were free to go anywhere. The headline's model did not mind, but every figure that rests on the weights did.

**Fix.** If a usual patient's risk is over 95%, all rows count alike. Raising only the slopes of rows with a risk over 99% left two of the studies six and seven standard errors off.

**Test.** `test_a_main_outcome_that_everyone_soon_has_spoils_no_weights`.

**What is left.** An outcome that is nearly impossible for most patients could free their weights in the same way. That was not tried.
