# `deaths_dated_by_month` (W78)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.096 for -0.15.
- **Cause.** A death shortly before day 0 removes the patient, and is not counted as a loss.
- **Fix.** [One was written](../paths/unmerged-omop-dates.patch), too late for the release. Its controls and the full suite were not run.
