# A curve jumped at the horizon, months after the last event

**Found by** a tester, with the script `eunomia_curve_jumps_at_horizon`.

**How it showed.** A risk went from 140 to 152 in 1,000 at day 365, though the last event was on day 89.

**Causes.** Nine points of the weighted curve were joined to the doubly robust risk, so the whole gap between two estimators fell in the last step. Also, an empty interval's noise was cut off at zero, so what was left passed for events. Those were taken from the real ones, which left the early points 9 patients low.

**Fix.** The gap is shared among all the points, as the events that could have caused it accrue (`Reading.curve`). Negative noise now cancels its neighbours', and neighbouring intervals correct the expected shape together.

**Test.** `test_a_curve_does_not_jump_to_its_last_point`.

**What is left.** Noise still makes a level curve creep up, by about 0.6 patients a point. A rare draw of the noise still makes a step, at any point: the largest of 1,120 was 13 patients.
