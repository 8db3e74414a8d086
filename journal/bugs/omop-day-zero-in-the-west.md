# `omop_day_zero_in_the_west` (W78)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.160 for -0.2.
- **Cause.** 1969-12-31 is not among the days that mean no date.
- **Fix.** [One was written](../paths/unmerged-omop-dates.patch), too late for the release. Its controls and the full suite were not run.
