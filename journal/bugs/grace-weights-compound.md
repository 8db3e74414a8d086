# The weights of a long grace period compounded

**Found by** a tester, with `long_grace_period_loses_the_effect`.

**How it showed.** With 30 days, the risk under "do not start" was 0.136 for 0.178, and a benefit became a harm.

**Cause.** A patient's weight was the product of each day's balanced weight. Balancing serves the few starts, and moves a day with no start by 3 to 6%, where the chance of a start is 1%. It moves all of one patient's days alike, so the correction was raised to the power of her days.

**Fix.** Each day takes the root of its correction, so an entry is corrected once, by the geometric mean. With one day nothing changes. [The trials](../grace-periods.md#balancing-once) compare three ways.

**Test.** `test_the_weights_of_a_long_period_do_not_compound`.
