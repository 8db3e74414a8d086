# A secondary outcome's risks were those of the early entrants

**Found by** a tester, with `calendar_trend_skews_secondary_risks`.

**How it showed.** With a hazard that fell by calendar year, they were three to seven standard errors high.

**Cause.** No late entrant reaches the horizon, so no weight can stand for them. The only correction was by hospital.

**Fix.** The Census also looks for kinds of patient who are nearly always lost, and every outcome then gets the main outcome's score. [The trials](../one-score-for-timed-outcomes.md) have the figures.

**Test.** `test_a_secondary_risk_is_the_late_entrants_too`.
