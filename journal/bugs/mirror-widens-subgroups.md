# A sound site that looked mirrored made subgroups five times as wide

**Found by** a model tester of the fixes to the estimator. Script: `mirror_widens_subgroups`.

**How it showed.** A drug helped one sex and harmed the other. A sound site with another risk, or another policy, made subgroups 3 to 4 times as wide and contrasts 4 to 5, with a false warning.

**Cause.** Only a site's overall effect could clear it of [being mirrored](mirrored-site-passes.md), and that was near 0.

**Fix.** A mirrored site also helps those whom the others harm. So the log likelihood ratio gains a term for its scores along the others' fitted curve, which has the subgroups' flags and the modifiers.

Sites named in 16 draws, and a subgroup's half-width:

| Network | Before | After |
|---|--:|--:|
| A sound look-alike among three of 6,000 | 16, 0.124 | 0, 0.027 |
| The same, of 1,000 | 16, 0.146 | 2, 0.077 |
| A reversed outcome among three of 1,000, with that effect | 12, 0.141 | 12, 0.141 |
| The same, with no effect | 15, 0.091 | 15, 0.091 |
| Swapped arms, five sites of about 600 | 13, 0.128 | 13, 0.128 |
| Swapped arms, two of 3,000 | 16, 0.33 | 16, 0.33 |

**Test.** `test_mirrored_sites.py::test_a_site_is_cleared_by_helping_and_harming_the_same_patients`

**Cost.** One more fit of the curve, where a site is in doubt. With no effect in anybody, nothing can clear a look-alike.
