# `screen_landmark_swaps_arms` (W74)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -0.101 for -0.2.
- **Cause.** `study/screens.py` ignores the landmark, so late starters of the target join the comparator.
- **Fix.** None.
