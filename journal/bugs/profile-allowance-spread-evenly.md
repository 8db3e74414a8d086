# A profile's allowance for never-treated patients was spread over everyone

**Found by** a model tester of the estimates, as a lead.

**How it showed.** 30% of patients over 85 had a bleed, were never treated, and would have been harmed. `predict` at 87 gave -0.08 (-0.20, 0.05) for 0.19, which is 4 standard errors out.

**Cause.** The bound on the unseen outcomes was regressed on the basis with the effect's own ridge. The scores choose that ridge, and they cannot see those outcomes. So under a flat curve, every profile got nearly the mean allowance.

**Fix.** The bias has a small ridge of its own. That profile is now -0.07 (-0.30, 0.15), and the share of 300 profiles that miss fell from 7% to under 0.5%.

Four sites of 8,000, where barred patients would have a risk of 0.9. Each cell has the draws of 10 that cover, and the half-width. Age is in standard deviations.

| Who is barred | Profile | Before | Now |
|---|---|--:|--:|
| Up to 60%, rising with age | 1.75 | 0, 0.19 | 10, 0.31 |
| | 2.2 | 0, 0.22 | 10, 0.40 |
| | 0 | 10, 0.060 | 10, 0.037 |
| 30% of those over 1.55 | 1.75 | 0, 0.10 | 1, 0.18 |
| | 2.2 | 0, 0.12 | 10, 0.24 |
| 4% at any age | 2.2 | 10, 0.064 | 10, 0.061 |

**What is left.** Just past a step in the barred share, the basis smooths the allowance as it does any jagged effect. It falls short there only if the unseen outcome is near its worst. [Fixed since](allowance-halved-at-a-step.md).

**Test.** `tests/combining/profiles/test_barred_profiles.py`

**Cost.** Profiles among the barred are up to twice as wide, and others are mostly narrower.
