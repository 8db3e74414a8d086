# A subgroup at a hospital that lacks a confounder got the network's small allowance

**Found by** a tester of 0.7.0, with the script `subgroup_at_a_lacking_site_gets_no_allowance`.

**How it showed.** The hospital had 6% of the rows and 95% of the subgroup, which gave 0.065 (0.03 to 0.10) for 0. Under `att`, a hospital with most of the treated did the like to the headline.

**Cause.** The foreseen bias was a mean over all rows. So was the rule that decides whether lacking sites are opened apart.

**Fix.** Both use [each site's share of each figure](../shares-of-a-figure.md). The script now gives about 0.06 (-0.08 to 0.11).

**Test.** `test_a_subgroup_at_a_site_that_lacks_a_confounder_allows_for_that` and `test_the_treated_at_a_site_that_lacks_a_confounder_are_allowed_for`.
