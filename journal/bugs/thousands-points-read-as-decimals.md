# `thousands_points_read_as_decimals` (W80)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** -42 for -173, in an interval that covered.
- **Cause.** Each column's decimal mark is judged alone.
- **Fix.** None.
