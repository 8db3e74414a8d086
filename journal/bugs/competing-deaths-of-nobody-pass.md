# Competing deaths that joined no person were lost in silence

**Found by** a tester (`competing_deaths_of_nobody_pass`). The result was +0.125 (0.103 to 0.146) for 0.

**Cause.** That loss was weighed only where death is an outcome.

**Fix.** It also counts if none of the cohort has a death. A regional registry rightly holds many strangers, so a table that joins in part still passes (W63).

**Test.** `test_a_site_is_asked_if_no_competing_death_joins_a_person`.
