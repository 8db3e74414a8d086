# Hazard ratios shrank towards 1 where nearly everyone soon had the event

**Found by** a tester, with the script `subgroup_hazard_ratio_early_events`. The random studies then showed it in the headline and in rate ratios.

**How it showed.** With discharge after about five days and a horizon of 90, a subgroup's hazard ratio was 1.14 (1.05 to 1.23) for 1.5.

**Cause.** The intervals were fixed shares of the horizon. Nearly everyone in both arms left in the same one, which then gave both the same capped hazard, and had the weight of all its events. A rate ratio also gave those patients a fifth of that long interval at risk.

**Fix.** The Census counts each outcome's and each subgroup's events by time, and the plan cuts each one's follow-up to suit them (`planning/interval_plan.py`). An interval counts in the score only for the information that it has, which is none if all of an arm leave. [The decision](../hazards-follow-events.md) has the trials.

**Tests.** `test_hazard_ratios_hold_where_everyone_has_the_event_within_days` and `test_a_subgroup_whose_events_alone_come_early_has_its_own_intervals`.
