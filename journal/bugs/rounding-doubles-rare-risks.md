# Rounding doubled the risk of a rare outcome in a large, light arm

**Found by** a tester, with `rounding_doubles_rare_risks_at_size`.

**How it showed.** With 8M rows, 0.1% treated and `att`, the controls' risk was 0.00063 for 0.00035. At 32M rows a useless drug had a risk ratio of 0.24.

**Cause.** Each row's weight times residual was rounded to 2^-20, so every control with no event added 0.

**Fix.** Each weighted sum has a step of its own, from its limit on one patient. [The design](../precision-of-sums.md) has the bounds, and the other sums that had the same fault.

**Result.** The script gave 0.000367 and 0.000361 for 0.000352 on seeds 1 and 2, and no interval of 40 missed.

**Tests.** `tests/scoring/test_precision.py`.
