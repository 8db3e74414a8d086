# Identical drugs had a hazard ratio of 0.86, where events came early and one arm stopped

**Found by** a tester, with the script `hazard_ratio_early_events`.

**How it showed.** The events fell in the first weeks of five years, and 60% of one arm stopped on day 30. A secondary outcome's hazard ratio was 0.86 (0.81 to 0.91), where a Cox model gave 0.98.

**Cause.** An interval's events were divided by its mean number at risk. That is right only if the hazard is constant within it. The arm that stopped had all of its patients during the events, but few on average.

**Fix.** Each event is weighted by the arm's mean size over its size at that moment (`scoring/totals/intervals.py`), and each outcome's intervals follow its events. [The decision](../hazards-follow-events.md) has the trials.

**Test.** `test_a_burst_of_events_gives_coxs_ratio_though_one_arm_stops_nearby`, which also has bursts in the middle of follow-up.
