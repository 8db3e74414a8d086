# `stays_with_no_end` (W78)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.077 for -0.2.
- **Cause.** A blank end of a visit is taken as its start.
- **Fix.** [One was written](../paths/unmerged-omop-dates.patch), too late for the release. Its controls and the full suite were not run.
