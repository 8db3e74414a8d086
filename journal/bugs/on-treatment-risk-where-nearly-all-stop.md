# An on-treatment risk was off where nearly all of an arm stops (W32)

**Found by** a simulation, as the list of known bugs says.

**How it showed.** With a rising hazard, the treated risk was 0.019 low as the main outcome, and 0.046 low as a secondary one.

**Cause.** The sickest are never seen late, so their risk is the model's. Its hazards are fitted as constant, which is wrong for those who leave early, and only the error in its level was corrected. A secondary outcome had no model.

**Fix.** The correction also follows the hazards of censoring and of the event, and both kinds of outcome get it. [The trials](../one-score-for-timed-outcomes.md) have the figures.

**Test.** `test_an_on_treatment_risk_is_centred_where_nearly_all_of_an_arm_stops`.
