# Both arms were extended along one course of the hazard

**Found by** a tester, with `arms_share_one_hazard_course`.

**How it showed.** One arm's events came early, and two hospitals stopped short. A null effect came out as 0.06, which is eight standard errors.

**Cause.** Each arm had only its own level, so the early hazard ratio was carried through all of the unseen time.

**Fix.** Each arm has its own course, and the interval allows for its error. [The trials](../one-score-for-timed-outcomes.md) have the figures.

**Test.** `test_each_arm_keeps_its_own_course_through_the_time_that_is_not_seen`.
