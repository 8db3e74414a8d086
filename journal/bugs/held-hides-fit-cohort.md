# `site held` hid an empty `fit_cohort`

**Found by** a model tester of the release guards, with `held_hides_fit_cohort`. A study that fits on every row looked like one that does not.

**The cause.** Every falsy value was dropped. **The fix.** Only defaults are, and a sentence says what this one means.

**Test:** `test_a_held_study_shows_its_fit_cohort_and_whether_it_is_over_budget`.
