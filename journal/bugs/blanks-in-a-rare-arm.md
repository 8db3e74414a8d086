# Blanks in a rare arm were hardly weighted for

**Found by** a tester: `blank_outcomes_in_a_rare_arm_stay_biased` and `secondary_blanks_in_a_small_arm_are_ignored`.

**How it showed.** With 1% treated and one flag that explains their blanks, the effect was 0.06 to 0.10 for a true 0.20, as the main outcome or as a secondary one.

**Cause.** One model of blanks served both arms, with only the terms that treatment and outcome had earned. A further outcome had no model at all if its blanks were under 0.5% of all rows, though they were 40% of an arm.

**Fix.** Each arm has its own shared model of blanks, for the main outcome and for each further one. Every threshold on blanks, exclusions and other endings is now a share of an arm. Over 16 draws with three hospitals the bias is 0.000 in either role. With 40 hospitals of 41 treated each it was -0.005 and -0.016, for a standard error of 0.023.

The same trials showed another fault. With `att`, the patients whose outcome an arm never records were counted among all rows, and divided by the treated. That made some intervals twenty times too wide. They are now counted by their place in the estimand's population.

**Test.** `tests/scoring/test_rare_arm_blanks.py`.
