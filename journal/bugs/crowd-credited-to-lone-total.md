# The budget credited other hospitals to a total that has none of them

K29. No release had it.

**Found by** a tester, as `crowd_credited_to_lone_total`. Nine analysts took turns at an outcome that two of a hospital's patients could have. They were held after 26 to 28 studies, where 0.5.0 held them after 8 to 11.
The hospital's total was opened apart, because it had a higher `min_cell`, or the others did not seal, or it was discordant.

**The cause** was [our fix for R8](../budget-and-the-crowd.md). It took the crowd from everybody who planned the study, but a site is never told its batch.

**Fix.** The allowance is undone. [Telling a site its batch would not have made it sound](../budget-and-the-crowd.md#why-it-was-undone). That brings back part of R8.

**A second sighting had another cause.** Cohorts with and without one patient were held at the 51st study, against the 45th. That repeats with a continuous outcome, with no allowance.
In 0.5.0 it was her arm that filled the budget, at 0.667 a study. A summary [now tells less of that](../noise-on-what-is-told-twice.md), 0.585, so her outcome fills it first. Its charge has not changed.
The other 31 flat campaigns of the tests get exactly as far as in 0.5.0, with one analyst or with nine.

**Tests:** `tests/site/access/test_shared_campaigns.py`. `test_the_others_who_planned_a_study_do_not_delay_its_hold` failed before.
