# The budget held plain drug pairs at large hospitals

**Found by** the outside case `ordinary_pairs_are_held` (R8). It needs rare outcomes, and patients who switch drugs or start two, which `synth` lacks.

**Causes.** All were in the search for kinds of patient that never have a value.

- It judged chance on every compiled row. A prior outcome's blank, or an unobserved patient's time, counted as another value, so ordinary patients seemed unlike chance.
- It tried earlier studies' tests on the new cohort, where one pair's arm restates another's.
- Its regression had only the new cohort's patients, so a switcher seemed to be all that two pairs differed by.

**Fix.** Each study's tests are tried on its own table, among the rows that meet its design's rules, and a blank is never another value. Every regression has all the patients of every cohort.
[The decision](../budget-for-small-hospitals.md) has the design.

A fourth fault showed once checks were exact: a sum that hardly varies was charged for both arms, though a patient is in one.

**Test.** `test_pairs_are_answered_though_patients_switch_and_drugs_and_outcomes_are_rare`. In its two worlds 0.6.0 holds 3 and 6 of 15 pairs. My first such world gave everyone one day 0, which was taken for an outage and emptied the cohorts, so the test now checks that they are there.
