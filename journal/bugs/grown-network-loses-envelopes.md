# Coordinators that were down for seconds closed a study for good

**Found by** a tester, as `grown_network_loses_envelopes`. After a growth from three to five, two of the first three were down when a version had to be totalled again.

**Cause.** The driver gave the envelopes up for lost once any majority had answered and could not open them. The same befell three coordinators, with one key lost and another coordinator down.

**Fix.** It waits while a seated coordinator that has not answered has the key of those envelopes. It also first asks again any site that can still be asked.

**Test.** `test_a_version_waits_for_a_coordinator_that_is_down_with_a_key_that_it_needs`.
