# A feed that thinned to a trickle counted as time without events

It is W33 in the list of known bugs. A few stray records were enough to hide an outage.

**Cause.** Only whole gaps were sought.

**Fix.** A sudden drop to under a fifth is an outage too. It is judged by the records that are in none of the study's sets, so an outcome may truly come and go.

**Test.** `test_a_feed_that_thins_to_a_trickle_is_an_outage` and `test_true_changes_of_rate_are_no_outage` in `tests/data/omop/test_outages.py`.
