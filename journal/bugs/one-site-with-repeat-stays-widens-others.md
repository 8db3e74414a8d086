# One hospital's repeated stays widened the others' own effects

**Found by** a tester, with `one_site_with_repeat_stays_widens_others`. 0.5.0 did not have it.

**How it showed.** Small hospitals with one row a patient had intervals 1.5 to 2 times as wide.

**Cause.** Every site's own sums had room for the network's most frequent patients.

**Fix.** [The room is measured](../limits-by-rehearsal.md), and a site with next to no second rows takes none.

**Test.** `test_a_site_with_one_row_a_patient_has_no_noise_for_the_others_frequent_patients`.
