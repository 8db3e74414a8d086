# Sound sites declined a round, and the study was planned again without end

**Found by** the outside script `short_courses_replan_for_ever`, on seeds 0 and 3 of the first four.

**Cause.** At the largest site every course lasted one day, so all follow-up was censored at time 0. Its hazard of censoring was then infinite, and its own intercept came to 972.
That took the shared log hazard to 12, past the cap of 8. Beyond the cap the loss was flat, so a smaller site's Newton step found no descent, and stayed at a hazard 70,000 times its true one.
Its residuals needed 262,144 times the usual noise, and it declined. It then counted as having missed the planning, and every new plan was the same.

My first guess was that the floor under the noise was too strict. The floor was right: the fit that it measured was wrong.

**Fix.** In a site's fit of a hazard, a row is at risk for at least a 1,024th of the follow-up, and the loss goes on rising past the cap. No site then asked for more noise, on those seeds, with courses of one or three days.
[A study's plans are also limited](../answers-stand.md#one-way-to-plan-again), so no other cause can repeat for ever.

**Test.** The last two in `tests/learner/test_hazards.py`, and `test_a_study_ends_though_no_plan_suits_a_site_that_always_declines_a_round`.
