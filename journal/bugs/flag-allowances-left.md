# What two allowances for flags cost in width: still open

Found by a model tester of the last fixes to estimates, too late for an attempt or a test. We kept both fixes, since each mends intervals that missed.

- **Idle flags that go with age** (`pair_allowance_for_idle_flags`) widen profiles 7 to 10 times. `_own_effects` takes each flag's marginal gap, which holds age's effect too.
- **150 rare flags** at five sites of 2,000 (`many_flags_lose_bias_warning`) widen the headline 2.7 times, with no warning. `_summed_gaps` grows with their number on noise alone.
- **`predict --site` at a hospital with no ICU** (`site_without_icu_profile`) gave -0.10 (-0.165 to -0.04) for 0, and missed in 2 of 3 draws. It missed in 3 of 3 before these fixes.
- The tester judged `test_a_pair_of_flags_is_covered_among_many_modifiers` weak: just 4 of 5 draws cover, and neither test of pairs limits the width.
