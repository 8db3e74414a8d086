# Hospitals that stop short shared one multiple of a secondary outcome's hazard (W43)

**Found by** reading the journal, for the list of known bugs.

**How it showed.** Where they differed in both risk and follow-up, both risks were 0.08 low, which is nine standard errors.

**Cause.** The multiple was a mean by their exposure, and the risk needs one by their size.

**Fix.** The outcome gets the main outcome's score, so each hospital keeps its own level. [The trials](../one-score-for-timed-outcomes.md) have the figures.

**Test.** `test_short_sites_may_differ_in_both_risk_and_follow_up`.
