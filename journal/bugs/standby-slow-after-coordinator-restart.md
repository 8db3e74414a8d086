# After a coordinator's restart, a standby waited 30 s too long

**Found by** a tester, as `standby_slow_after_coordinator_restart`.

**Cause.** A starting coordinator took every lease that it loaded for a new one, and gave the dead holder time to register.

**Fix.** Leases that are loaded at the start count as settled. The holder still has the usual 4 s from when the coordinator serves.

**Test.** `test_a_coordinator_that_restarts_gives_a_dead_machines_lease_no_time_to_settle`.
