# `bar_on_stopped_machine_stays_there` (L13)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** The standby sent 11 summaries for a barred column.
- **Cause.** `policy_in_force` neither enters the file nor tells the network.
- **Fix.** [One was written](../paths/unmerged-bar-on-stopped-machine.patch), too late for the release. Its controls and the full suite were not run.
