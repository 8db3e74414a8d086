# `predict` missed just past a step into patients whom nobody treats

**Found by** us, as what [an earlier fix](profile-allowance-spread-evenly.md) left.

**How it showed.** Above an age, 30% of patients were never treated, and would have been harmed. Just above it, `predict` covered in none of 12 draws.

**Cause.** The bound on their unseen outcomes is known only through sums over a smooth basis, whose fit has half of a step at its edge.

**Fix.** Where that fit is above its mean, the rise counts twice.

Draws of 12 that cover, and the half-width, at four sites of 8,000. Age is in standard deviations.

| Who is barred | Profile | Before | After |
|---|---|--:|--:|
| 30% of those over 1.55 | 1.6 | 0, 0.15 | 11, 0.25 |
| | 1.75 | 2, 0.18 | 11, 0.31 |
| | 0 | 12, 0.029 | 12, 0.029 |
| Half of those over 0.8 | 0.85 | 0, 0.27 | 12, 0.40 |
| Up to 60%, rising with age | 1.75 | 12, 0.34 | 12, 0.58 |
| 4% at any age | 1.75 | 12, 0.065 | 12, 0.065 |

**Test.** `test_barred_profiles.py::test_the_allowance_is_whole_just_past_a_step_into_barred_patients`

**Cost.** Profiles among the barred are up to 1.8 times as wide, also where there is no step. A study in which every outcome can be seen is unchanged.
A bar on a band that is narrower than the basis can follow is still smoothed, as any jagged effect is.
