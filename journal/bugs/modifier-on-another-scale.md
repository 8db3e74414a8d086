# A sound site with far higher values of a modifier shifted its curve

**Found by** a model tester of the estimates, with `cardiac_centre_shifts_curve`. 0.3.0 has it too.

**How it showed.** A cardiac centre's troponin was 20 times the others', in the same units. The curve and `predict` were 7 to 12 standard errors out: 0.32 for 0.

**Cause.** Such a column looks the same as one in other units, and is moved onto the network's scale. That does no harm to adjustment. But the site's larger effects were then given to usual values of troponin.

**Fix.** A site with a numeric modifier on a scale of its own is left out of the curves and profiles, and of the mean that they pass through. `omissions` says so, and `predict` at that site is `null`. It is not
called discordant either, since its patients may be unlike any others. On three seeds `predict` gives -0.002, 0.016 and -0.001 (± 0.04).

**Test.** `test_modifier_levels.py::test_a_site_whose_modifier_is_on_another_scale_does_not_shift_the_curve`.

**Cost.** A site that truly has other units is left out of every modifier's curve until its mapping is mended. If it was biased too, it was not replaced, which was [mended later](other-units-excuse-swapped-arms.md).
