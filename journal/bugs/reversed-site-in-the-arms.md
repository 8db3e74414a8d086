# A site that may be reversed still counted as it was in the arms' risks

**Found by** a model tester of the fixes to the estimator. Script: `reversed_outcome_arms_miss`.

**How it showed.** One of four sites had its outcome reversed. It was named and the difference covered, but a risk was 0.40 (0.35 to 0.44) for 0.31.

**Cause.** [The allowance](mirrored-site-passes.md) reaches the opposite effect. A reversal also moves both arms by the site's distance from a half, which cancels in their difference.

**Fix.** Arms' risks and ratios, a subgroup's too, also span the network with such sites' outcomes turned round. That risk is now 0.40 (0.28 to 0.47). No estimate moves.
A reading is dropped if it would put the site's risk over 0.15 further from the others'. Otherwise two sound sites with contrary policies and a risk of 0.2 would allow for 0.8.

**Tests.** `test_the_arms_risks_allow_for_a_reversed_site` and `test_a_contrary_policy_does_not_put_the_arms_risks_in_doubt`, in `test_mirrored_sites.py`.

**Cost.** Where a sound site is named for its risk, the arms' intervals are as wide as if it were reversed. The counts of events stay as the sites sent them.
