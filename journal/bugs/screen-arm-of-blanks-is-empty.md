# `screen_arm_of_blanks_is_empty` (R27)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** A pair failed for having one arm.
- **Cause.** `NOT (a AND b)` is unknown for a blank.
- **Fix.** None.
