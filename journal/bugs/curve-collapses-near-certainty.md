# A curve's interval collapsed once nearly everyone had had the event

**Found by** the list of known bugs: W91.

**How it showed.** In about one such study of 200, a point was 99.99 to 100% for a true 99.87%. With 600 patients an arm and a mean time of 30 days, one draw in 40 had intervals a twenty-fifth of one patient wide.

**Cause.** Noise, or chance, can make everyone who is at risk leave in one interval. Every later variance is multiplied by the share that is left, and so vanishes.

**Fix.** From a risk of 90% to one of 99%, a point's noise rises to at least that of the risk at the horizon. That is never less than one patient's.

**Test.** `test_a_curve_that_reaches_certainty_early_allows_for_one_patient_who_is_left`. The older test of one seed passes too, but it had begun to pass by chance when the rows were reordered.
