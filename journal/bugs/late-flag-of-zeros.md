# A late site's new extract could have a flag of zeros

**Found by** a model tester of the sites and rounds (`late_refresh_zero_flag.py`). A site with 19% of the rows was down during planning, and came back with a flag that was 0 for everyone. It was included. For a truth of -0.100, the study gave -0.070 where the flag was a confounder, and -0.082 where it was the outcome. 0.3.0 did the same.

**The cause.** The planner sent the `Recorded` convention only if some registered table already broke it. The new table was not yet registered.

**The fix.** Requests carry it for every flag or category that varies at some site. The late site is then refused for the outcome, and lacks the confounder, as it would on time. Both now give -0.0998. `Filled` and `Positive` were already sent regardless.

**The cost** is one more convention in each request for each such column.

**Three tests turned on one draw of the noise,** which any change to a request redraws. On the code before this fix, over 12 seeds, the width limit of `test_intervals_hold_the_effect_of_patients_whom_one_arm_lacks[band-0]` failed 4 times, and that of `test_rare_long_stays_count_in_full_in_a_study_that_could_be_aimed[a criterion]` once. After it, each failed 4 times, and without noise the widths are the same as before. Both now hold the median of five draws to the same limit. The expected failure for skewed confounders passed by luck, at 0.49 against 0.5, and must now pass without noise too, where it gives 0.69.

**Tests:** the two `..._in_a_table_that_the_plan_never_saw` in `test_constant_outcomes.py`.
