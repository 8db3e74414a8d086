# A site that was set aside as reversed came back in a later version: still open

Found by a model tester of the last fixes to the estimates. Script: `outvoted_site_returns`, which **still fails**.

- **How it showed.** Version 2 gave -0.171 without the site. A sound late site with a contrary policy then answered, and version 3 gave -0.051 (-0.185 to 0.084) with it. That covers the true -0.172, and a warning names the site.
- **Cause.** [The vote](reversed-planner-stays-in.md) pools the late sites, and two policies cancel.
- **Not fixed.** An estimate is a function of its own summaries alone, so it cannot remember a verdict. Letting any one late site decide would let one odd site set a sound one aside.
- **Test.** `test_a_reversed_site_stays_out_when_a_fourth_with_a_contrary_policy_answers`, an expected failure.
