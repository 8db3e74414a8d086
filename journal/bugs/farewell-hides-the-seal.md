# A full disk could not use its ballast to seal an epoch

**Found by** the simulator's schedules with failing syncs. It came with [farewells](../farewells.md), and was in no release.

**Cause.** The seal had been wrapped in a function that first reviewed the farewells. A volume knows a seal by its method, and gives it all of the ballast. The simulator calls it again on a copy of the store, and crashed.

**Fix.** `Store.seal` reviews the farewells itself.

**Test.** `test_the_promises_hold_when_syncs_fail_and_voters_change`.
