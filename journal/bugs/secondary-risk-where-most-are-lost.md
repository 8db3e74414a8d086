# A secondary outcome's risks were low where most patients are lost (W19)

**Found by** a simulation, as the list of known bugs says.

**How it showed.** With nine in ten lost, they were half a standard error low, and covered 85%. At 150,000 rows they were a whole one low.

**Cause.** Weights are limited, and no model stood in for the patients who needed more.

**Fix.** The outcome gets a model at each site, and the main outcome's score. [The trials](../one-score-for-timed-outcomes.md) have the figures.

**Test.** `test_a_secondary_risk_is_centred_where_most_are_lost`.
