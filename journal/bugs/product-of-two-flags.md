# An effect that needs two flags at once was off the basis

**Found by** a model tester of combining unlike sites, as a sound site that was called discordant. Mending it showed the worse half: with two flags as
modifiers, `predict` gave the patients who have both about a third of their effect, in an interval that seldom covered.

**Cause.** The basis had products of a number with a flag or a number, and none of two flags.

**Fix.** Any two modifiers' numbers or levels have a product, as far as there is room. Where too few of a site's patients have one of the four combinations, the site
replaces the product by the sum of flags that equals it for everyone else. A constant would not do: if nearly all who have one flag have the other, the product's effect would pass for that flag's.

Two flags of 20% each, with an effect only in those who have both, over 20 new draws. Each cell has the figure before, and then after.

| World | Draws with a discordant site | The profile with both: covered | Its error, over its effect |
|---|--:|--:|--:|
| Ten sites of 8,000, one with flags of 80% | 20, 0 | 7, 20 | -0.64, 0.00 |
| The same for a risk, with sites of 30,000 | 20, 0 | 6, 20 | -0.65, -0.01 |
| Eight like sites of 1,500 | 0, 0 | 0, 20 | -0.63, -0.08 |
| Twenty like sites of 300 | 0, 0 | 1, 11 | -0.66, -0.43 |

**Tests.** `test_case_mix.py::test_a_site_with_more_patients_who_have_both_flags_is_not_discordant`, and the two on flags at the end of `test_modifier_levels.py`.

**Cost.** In those worlds the profiles' intervals are 0.9 to 1.4 times as wide. With no effect at all, the profile with both flags is 1.8 times as wide and the others 1.2.

In the last world a site has 12 patients with both flags, so most sites withhold the product. Intervals [now allow for that](unseen-pairs-of-flags.md).
