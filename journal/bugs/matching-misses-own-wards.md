# Matching and strata missed each hospital's own prescribing (W90)

**Found by** the trial of release 0.7.0. It has no outside script.

**How it showed.** Ward numbers meant other things at each hospital. Over half of their confounding stayed, and Table 1 looked balanced.

**Cause.** Patients were matched on the shared score alone, to which such wards add nothing.

**Fix.** A site whose own terms set its patients apart matches on its own score. [The design](../matching.md#a-sites-own-score) has the figures, and what it costs in privacy.

**Test.** `test_wards_that_are_named_alike_at_each_hospital_are_adjusted_for`. It took one draw of the noise, at which even weighting passed its limit now and then (0.003 to 0.029 in five). It now takes the mean of seven, with the same limit, and tries 1:1 matching too.
