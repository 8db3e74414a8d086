# `outcomes_coded_after_death` (W78)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.140 for -0.2.
- **Cause.** Outcomes just after death are dropped, and not counted as a loss.
- **Fix.** [One was written](../paths/unmerged-omop-dates.patch), too late for the release. Its controls and the full suite were not run.
