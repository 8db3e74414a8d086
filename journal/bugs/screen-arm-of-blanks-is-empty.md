# `screen_arm_of_blanks_is_empty` (R27)

**It is kept as a limit,** since a comparison with a blank is unknown in every condition. The page on screens says to write `dose IS NOT NULL AND dose > 0`.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** A pair failed for having one arm.
- **Cause.** `NOT (a AND b)` is unknown for a blank.
- **Fix.** None.
