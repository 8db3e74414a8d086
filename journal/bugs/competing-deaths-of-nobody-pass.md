# Competing deaths that joined no person were lost in silence

**Found by** a tester (`competing_deaths_of_nobody_pass`). The result was +0.125 (0.103 to 0.146) for 0.

**Cause.** That loss was weighed only where death is an outcome.

**Fix.** A first fix counted it only if none of the cohort had a death, so a table that joined in part still passed (W63). Now those who left observation in each arm are taken to hide deaths, at the rate at which deaths do not join.
A regional registry rightly holds many strangers. [Nothing in the tables tells it from broken ids](regional-registry-is-questioned.md), so its hospital is asked once.

**Tests.** `test_a_site_is_asked_if_no_competing_death_joins_a_person`, `test_a_site_is_asked_if_half_of_the_competing_deaths_join_nobody`.
