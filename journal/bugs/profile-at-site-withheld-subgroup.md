# `predict --site` lost the effect of a subgroup that the site withholds

**Found by** a model tester of the fixes to estimates. Script: `predict_site_withheld_subgroup`. Giving a profile its site's mix caused it.

**How it showed.** A drug worked in diabetes, which went with the modifier, heart failure. At sites that withheld the subgroup or lacked its column, heart failure got about -0.09 for -0.18, and 26 of 30 intervals missed.

**Cause.** A withheld flag is a constant in the site's sums, so it seemed not to go with any modifier.

**Fix.** For that site's profiles, the flag gets the network's slopes on the other columns. It keeps the site's rough share, or takes the network's if the site may lack the column.
In three draws of both kinds, the script's 30 figures are all within 1.3 standard errors.

**What failed.** Restoring the flag only where a profile is filled in counted its effect twice, since the site's own slope on the modifier already holds it: 4.2 for 2.4. The site's evidence is now mapped too.

**Test.** `test_profile_populations.py::test_a_subgroup_that_a_site_does_not_send_goes_with_the_modifiers_as_elsewhere`

**Cost.** A site with next to nobody in a subgroup whose column is no covariate looks like one that lacks the column. Its profiles get the network's slopes, and still average to its own effect.
