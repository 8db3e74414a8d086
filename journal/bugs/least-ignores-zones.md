# LEAST and GREATEST compared clocks, not instants

**Found by** a tester (`least_ignores_zones`). The result was -0.059 for -0.1, in 0.5.0 too.

**Cause.** Only differences and comparisons put two instants on one clock.

**Fix.** [One model of stored times](../what-a-stored-time-means.md). Choices use the same function, and keep the chosen cell's offset.

**Test.** `test_instants_are_chosen_as_instants`.
