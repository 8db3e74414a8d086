# A site stayed in though nobody reached the horizon

Found by a model tester of the estimates. Script: `survival_site_short_of_horizon`.

**How it showed.** Its own effect was -0.228 for -0.135, and it was called discordant.

**Cause.** The refusal also asked that over half be censored, which a grave disease defeats.

**Fix.** It now asks how many would have reached the horizon: see [the same rule for one arm](survival-new-drug.md).

**Test.** `test_a_site_that_stops_short_is_refused_though_most_of_its_patients_had_the_event`.
