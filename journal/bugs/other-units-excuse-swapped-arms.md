# A modifier in other units excused swapped arms

**Found by** a model tester of the fixes to estimates, with `other_units_excuse_swapped_arms`. It came in with [the fix for a modifier on another scale](modifier-on-another-scale.md), so 0.3.0 does not have it.

**How it showed.** One of six sites had its arms swapped, and creatinine, a modifier, in µmol/L. It was included, and the estimate was -0.043 for -0.0655, 7 to 8 standard errors out.

**Cause.** A site with a modifier on a scale of its own was excused any gap.

**Fix.** It is excused up to four standard deviations of the effect that the modifiers explain at the other sites, and nothing if it reverses their clear effect.
On three seeds the site is discordant and the estimate is within 0.6 standard errors. `cardiac_centre_shifts_curve` still passes.

**Test.** `test_case_mix.py::test_a_modifier_in_other_units_does_not_excuse_a_fault`.

**Cost.** A sound site whose far patients do reverse the effect is discordant, as in 0.3.0, and the interval spans both estimates. A bias within the four standard deviations, and of the same sign, is still excused.
