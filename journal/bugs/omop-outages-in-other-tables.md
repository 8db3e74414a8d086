# Outages were sought only in the outcomes' tables, and applied to all alike

Three leads in the list of known bugs. A gap in drugs made prevalent users look new, a washout could be served during an outage, and a secondary outcome's outage halved the main cohort.

**Cause.** One list of outages came from all outcomes' tables, and was applied after day 0 had been chosen.

**Fix.** Every table that is read is searched. Each outage breaks prior observation, ends follow-up, or costs another outcome, by what its table is used for. Day 0 is then chosen again.

**Test.** The last three tests in `tests/data/omop/test_outages.py`.
