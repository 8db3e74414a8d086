# A hospital that stopped very early bent the course of the hazard

**Found by** a simulation, while comparing secondary outcomes with the main one.

**How it showed.** A risky hospital stopped at 0.15 of the horizon, and the hazard rose. The headline's risks were 2.5 standard errors low.

**Cause.** Each site scaled its expected events by the first fifth of follow-up, which this one did not finish. Its leaving also passed for a fall in the hazard within that interval. And patients who were all censored at an interval's end were given the risk from its middle.

**Fix.** Each interval is compared with the time before it, at the same site. The risk is taken from where the censoring falls. [The trials](../one-score-for-timed-outcomes.md) have the figures.

**Test.** `test_a_risky_site_that_stops_very_early_bends_no_course`.
