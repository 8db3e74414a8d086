# Twenty patients who reached the horizon were taken for none (P16)

**Found by** a simulation, as the list of known bugs says.

**How it showed.** The check `follow_up` failed by chance, and both risks' intervals ran from 0 to 1.

**Cause.** The count had noise of 5, so up to 18 patients could have been none.

**Fix.** The numbers at risk count the same patients with less noise, and the two are now read together. The doubt is now at about nine patients, which the noise is there to hide.

**Test.** `test_twenty_of_an_arm_who_reach_the_horizon_are_not_taken_for_none`.
