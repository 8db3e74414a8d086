# A curve smoothed over a step that the study declared as a subgroup

**Found by** a model tester of the estimates. Script: `curve_ignores_subgroup_step`.

**How it showed.** The effect began at 75, and `age >= 75` was a subgroup. At 71 the curve gave -0.048 (-0.071 to -0.026) for 0, where `predict` gave -0.005.

**Cause.** A curve left every subgroup's flag open, so it was filled in by a smooth fit even where age alone decides it.

**Fix.** Such a flag is worked out at each point. The curve now equals `predict` in all three of the script's draws.
A curve from Fourier features is as it was: it is wide at a jump, and covered the five points around it in each of six draws.

**Test.** `test_profile_populations.py::test_a_curve_has_the_step_of_a_subgroup_that_its_modifier_decides`

**Cost.** Points beside the step are up to 1.2 times as wide. A subgroup that needs another column too is still smoothed, as any jump is.
