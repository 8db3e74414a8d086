# With `hold`, no study was shown as over budget

**Found by** a model tester of the release guards, with `held_never_says_over_budget`. Approving one then passed the budget unwarned.

**The cause.** The flag was inferred from the policy. **The fix.** The budget is checked before the hold, and the cause is stored with it. A study that was approved unflagged is held again if it would pass the budget later.

**What failed.** Storing the flag in a second transaction let `site held` see the study without it.

**Test:** `test_a_held_study_shows_its_fit_cohort_and_whether_it_is_over_budget`.
