# A modifier in other units excused a shifted arm, and the interval missed

**Found by** a model reviewer of the changed tests. It is what [the last fix](other-units-excuse-swapped-arms.md) left.

**How it showed.** One of six sites had a strong modifier in other units, and a bias in one arm. It was included, and the headline was 0.57 to 0.72 (± 0.027) for 0.51.

**Cause.** Up to four standard deviations of the modifiers' effect were excused at such a site, since its patients may truly lie far out. That is only one reading of its data, but the interval took it as sure.

**Fix.** The site stays included and the estimate does not move. If it would be discordant without that excuse, intervals also span the estimate without it, and a warning names it. That holds for subgroups,
contrasts, arms and ratios too. Profiles already left it out.

| Six sites of 4,000 rows, 8 draws each | Covered before | Covered now | Width before | Width now |
|---|---|---|---|---|
| Other units, and a shift of 0.2 | 1 | 3 | 0.054 | 0.069 |
| 0.4 | 0 | 7 | 0.054 | 0.116 |
| 0.8 | 0 | 8 | 0.054 | 0.190 |
| 1.6 | 0 | 8 | 0.056 | 0.324 |
| A sound renal centre, where the effect is 0.5 higher | 8 | 8 | 0.075 | 0.137 |
| A sound cardiac centre, where it is 0.9 higher | 8 | 8 | 0.169 | 0.205 |

In the network's own units the shifts of 0.2 and 0.4 are covered in 2 and 7 draws, so other units now hide nothing more.

**Tests.** `test_case_mix.py`: `test_a_shifted_arm_is_not_excused_by_a_strong_modifier` and `test_every_effect_allows_for_a_gap_that_only_a_modifiers_scale_excuses`.

**Cost.** The last two rows. Widths did not change for other units with no bias, for such centres with the others' effect, or for a children's hospital with age as the modifier.
