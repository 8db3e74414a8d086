# A modifier with a few numbers could only act in a line

Found by a model tester of the clients and connectors, with `heterogeneity_blind_to_stage`.

**How it showed.** Four stages had effects of 0, -0.15, -0.15 and 0. The test gave p = 0.66, and every stage -0.078.

**Cause.** A number with up to twelve values had one linear term, and no sinusoids or Fourier features.

**Fix.** It has both, from three values up. Then p = 1e-185, and each stage is right to 0.003 on the first seed. A flag for each value was not used, since small
sites would withhold them.

**Test.** `test_a_number_with_few_values_need_not_act_in_a_line`, in `tests/combining/profiles/test_modifier_levels.py`.

**Cost.** Up to eight more columns for each such modifier.
