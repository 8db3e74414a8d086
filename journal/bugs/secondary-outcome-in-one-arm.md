# A site that recorded a secondary outcome in one arm gave it a false effect

**Found by** a tester, with the script `secondary_outcome_in_one_arm`.

**How it showed.** A risky hospital recorded bleeding for its treated alone. The difference was 0.044 (0.035 to 0.053), for none.

**Cause.** Each arm was weighted for its own blanks, with a floor on the chance of a record. Nobody stood for that hospital's controls, and its treated counted in full.

**Fix.** Such a site is left out of that outcome, and `omissions` names it. The chance of a record in each arm is now part of the weight that `WeightedRows.evened` limits. So a kind of patient whom one arm never records is lowered in both.

**Test.** `test_a_site_that_records_an_outcome_in_one_arm_is_left_out_of_its_effect`.
