# The range for the whole network counted an absent hospital by its rows

**Found by** a tester of 0.7.0, with the script `whole_network_of_the_treated_counts_rows`.

**How it showed.** Under `att`, an absent centre had 9% of the rows and 62% of the treated. The range was -0.11 to -0.05, for a true -0.17.

**Cause.** The share came from rows under every estimand.

**Fix.** The share is of the estimand's population. Nothing says whom an absent site treats, so it is taken at its largest: every row under `att` or `trim`, and a quarter of each under `overlap`. A site that answered but was set aside counts by its own sums. The range is now -0.21 to 0.00. It is as wide if the absent site treats as few as the others, which is the cost.

**Test.** `test_an_absent_site_may_have_most_of_the_treated`.
