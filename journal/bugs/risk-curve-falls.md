# A cumulative risk fell

The case `risk_curve_falls`.

- **Cause.** Each of the ten times has its own doubly robust estimate and its own noise, so where the risk is level, half of the steps go down.
- **What we did.** Each arm's estimates, and each end of its intervals, get their isotonic regression. The last point is held, since it is the arm's risk in the headline, and the differences move with the arms.
  A running maximum would be simpler, but biases a level curve upwards.
- **Test.** `tests/combining/test_monotone.py`.
