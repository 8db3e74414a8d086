# Late deaths in a small arm passed for censoring

**Found by** a tester (`late_deaths_of_small_arm_pass`). They were 35% of one arm, and under a tenth of the cohort. The result was +0.144 (0.115 to 0.174) for 0.

**Cause.** The tolerance was a tenth of the whole cohort. But a death that passes for censoring raises its arm's risk by up to its share of that arm, just as a lost outcome lowers it (W63).

**Fix.** Deaths have the tolerance of outcomes: 2%, or half a standard error if that is less. Every loss whose patients are known is weighed in each arm: deaths, undated records, periods and shared ids.

**Tests.** `test_late_deaths_are_weighed_against_their_own_arm`, `test_undated_outcomes_of_one_arm_are_not_diluted_by_the_rest_of_the_database`, `test_a_larger_study_may_lose_a_smaller_share`.
