# Strata that lacked an arm made intervals too narrow

**Found by** a tester, with `small_strata_narrow_the_interval`.

**How it showed.** Ten strata at 20 hospitals of 200, with 6% treated, covered 75%.

**Cause.** Half of the strata had no treated patient. The outcome's model, fitted on the same few treated, filled them in, and the variance had only the other half's residuals.

**Fix.** [Strata that have an arm stand for those that lack it.](../matching.md#strata-that-lack-an-arm) The script then covered 94%, with a stated error of 0.044 for a spread of 0.041.

**Tests.** `test_each_arm_stands_for_the_population_however_often_a_stratum_lacks_it` and `test_strata_that_often_lack_an_arm_state_their_true_error`.
