# `same_day_events_are_censored` (W79)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** A risk of 0.287 for 0.30.
- **Cause.** A date less a timestamp is negative on the same day, and a tenth of events may be so.
- **Fix.** None.
