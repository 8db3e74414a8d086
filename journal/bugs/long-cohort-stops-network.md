# One dry run stopped all three coordinators

Found by model testers of the core and of the clients. Script: `long_cohort_stops_network`.

**How it showed.** A cohort named one condition of 480 comparisons 470 times. With two sites offline, no coordinator answered for 57 s.

**Cause.** No limit covered a condition once its names were written out, and every coordinator bounded it on its event loop. An error there would have ended them all.

**Fix.** Written out, a condition may have 20,000 comparisons, nested 64 deep. That is measured without building it. 100 groups of 90 codes have 9,000.
Bounds are worked out [aside](series-freezes-coordinators.md), by `scheduling/bounds.py`, and an error is retried and shown.

**Tests.** `tests/study/test_limits.py`, `test_a_slow_bound_holds_up_no_other_study`. **Cost.** The new limit. A round with silent sites closes one trip to a thread later.
