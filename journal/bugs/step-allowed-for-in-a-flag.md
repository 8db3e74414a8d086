# The allowance for a step widened a flag's barred level 1.7 times

Found by a model tester of the last fixes to estimates.

- **Cause.** [The rise of the bound on unseen outcomes counts twice](allowance-halved-at-a-step.md), since a smooth fit has half of a step. But the fit is exact for a flag.
- **Fix.** It counts once in a category's curve, and in any profile if one category or subgroup explains 97% of the bound's variance.
  Where a number, two flags, or a flag with a number decided who was barred, coverage and width in 12 draws were unchanged.
- **Test.** `test_a_flag_that_decides_who_is_barred_has_no_step_to_allow_for`.
- **Still open.** With a number among the modifiers too, noise can look like a step: `predict`'s mean half-width fell only from 0.50 to 0.38.
  Noise left up to 8% of the variance unexplained, or 33% with a weaker bar, and a true step that spared a sixth of the flag's patients left 6% to 9%. So we did not raise the limit.
  `test_open_costs.py::test_noise_is_not_taken_for_a_step_among_barred_patients` is expected to fail.
