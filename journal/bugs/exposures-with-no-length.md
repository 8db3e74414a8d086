# `exposures_with_no_length` (W78)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.126 for -0.2.
- **Cause.** An exposure with no end or supply is taken to end at its start.
- **Fix.** [One was written](../paths/unmerged-omop-dates.patch), too late for the release. Its controls and the full suite were not run.
