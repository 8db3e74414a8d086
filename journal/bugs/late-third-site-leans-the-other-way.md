# A sound site was refused for swapped arms, but only when it was late

Found when the script `backlog_starves` failed in one run of two. The fix for [away-site-turns-off-reversal-check](away-site-turns-off-reversal-check.md) caused it.

- **How it showed.** In a network of three, the demo's `hospital_03` was refused if its backlog made it miss the planning. We first tried 40 seeds with every site on time, and none failed. With it late, all 40 did.
- **Cause.** It truly treats those with a lower creatinine. Its arms ran against the other two sites' model at 0.31 of that model's slope, and any clear opposition counted.
- **Fix.** Against a model of only two sites, the opposition must be half of the slope or more. None of 12 seeds is refused.
- **What failed.** We first took the slope to expect from the arms' variance, which overstates it for a steep policy. In the next tester's `swapped_steep_policy_late`, swapped arms then passed, and -0.10 became -0.06.
  It now comes from the model's own chances.
- **Tests.** `test_a_late_third_site_may_lean_the_other_way_but_not_have_its_arms_swapped`, `test_swapped_arms_at_a_late_third_site_are_refused_under_a_steep_policy`
- **Cost.** Swapped arms pass at such a site if its own policy is under half as steep as theirs. Release 0.3.0 passed them all.
