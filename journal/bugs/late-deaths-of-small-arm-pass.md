# Late deaths in a small arm passed for censoring

**Found by** a tester (`late_deaths_of_small_arm_pass`). They were 35% of one arm, and under a tenth of the cohort. The result was +0.144 (0.115 to 0.174) for 0.

**Cause.** The tolerance was a share of the whole cohort.

**Fix.** It is now a share of each arm. A loss just under it still passes (W63).

**Test.** `test_late_deaths_are_weighed_against_their_own_arm`.
