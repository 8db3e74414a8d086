# The history did not say who lacked a measure

**Found by** a tester: `missing_measure_ignores_the_history`.

**How it showed.** One diagnosis decided who was tested on the old drug. The effect was -0.12 (-0.15 to -0.09) for 0.

**Cause.** The sparse stage had models of treatment and of a timed outcome's censoring, and no others.

**Fix.** Each arm has a sparse model of who lacks each value, and one of loss for the counts: [outcomes apart](../outcomes-apart.md).

**Test.** `test_the_history_says_who_is_tested`.
