# Costs that are mostly zero now and then made a flat curve four times as wide

Left as a lead by a model tester of the estimates. It is confirmed, and open.

- **How it showed.** With 70% of costs at zero and no effect, the age curve was 2.1 to 4.2 times as wide as the headline in 19 of 20 draws, and 9.6 times in one. 0.3.0 has such draws too.
- **Cause.** Sites test for an effect that the basis misses, and that draw was a false alarm. The bar is low on purpose, at a z of 1.5. A normal outcome had no such alarm in 20 draws, though its curves reached 5 times.
- **What failed.** A bar of 2.5 took the widest of those curves from 9.7 to 4.5 times. But under real ripples of two sizes the curve's coverage fell from 0.71 to 0.54, and from 0.79 to 0.55, in 20 draws each. Coverage comes first, so the bar stays.
- **Test.** `test_no_draw_of_costs_that_are_mostly_zero_makes_a_flat_curve_twice_as_wide`. It now passes: its one wide draw of 100, at 3.1 times the usual width, came from [bounds that noise had widened](../fewer-rounds.md#the-end-of-the-dense-fit). The widest is now 1.6 times. The low bar stays, and no test shows its cost.
