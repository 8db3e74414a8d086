# A site with no costly event was sure of no effect

**Found by** a model tester of the statistics, with `site_with_no_costly_event`. Three of 15 sites missed their truth by 20 to 39 standard errors.

**The cause.** A site's variance was its own, which was nothing. **The fix.** Behind [the fixed fence](noise-scale-reads-one-patient.md), a site where too few patients differ takes the network's variance as a floor. None of 15 now misses.

**What remains.** If no site is large enough to measure that variance, there is no floor.

**Test:** `test_a_site_with_no_costly_event_is_not_sure_of_no_effect`.
