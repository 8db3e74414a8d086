# `late_points_drag_curve_down` (W75)

**It is open,** and has no expected failure.

- **Found by** a model tester of `3e5f3fee`.
- **How it showed.** Early intervals were ten times too wide, and an estimate up to 12 standard errors off.
- **Cause.** By reading, `Reading.curve` and `_rising` take a running minimum backwards, whatever the variance.
- **Fix.** None.
