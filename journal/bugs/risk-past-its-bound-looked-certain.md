# A risk that overshot 0 or 1 looked certain

**Found by** the random studies of `benchmarks.accuracy.every_figure`.

**How it showed.** A small subgroup's treated risk was 0 (0 to 0.016) for 0.053, and another's control risk was 1 (0.994 to 1) for 0.982.

**Cause.** A doubly robust risk with noise can pass its bound. Its interval was laid around that value and then cut at the bound, so the further off it was, the narrower it looked.

**Fix.** The risk is brought back to its bound first.

**Test.** `test_a_risk_that_overshoots_its_bound_keeps_the_interval_of_one_that_is_on_it`.
