# With a landmark, a column for follow-up chose the cohort

**Found by** a tester, with `open-guards/landmark_selects_by_stop_time.py`: a study of 795 of 8,000 patients, chosen by a column that had only the role `follow_up`.

**The cause.** A landmark leaves out whoever's follow-up has ended by then. Only `follow_up.time` was given the role `cohort` for that, and not at a landmark of 0, which leaves out those with a time of 0.

**The fix.** Every column that `Exits.follow_up` reads for the main outcome gets that role, at any landmark. With a `competing_time` those include the outcome's own, since a competing event counts only for a patient who lacks the outcome.

**Test:** `test_whatever_can_end_follow_up_by_a_landmark_chooses_the_cohort`.
