# The budget missed a concept set that only qualified secondary outcomes

**Found by** the list of known bugs: K6.

**Cause.** Only main outcomes were linked by their `during`. To link all 80 outcomes of a screen by one stay would have charged each 80 times.

**Fix.** The set moves an outcome only for a patient who has that outcome's record. So an earlier study counts for as many of its outcomes as any one of its patients has, and for at least one.

**What is left.** The charge for the large-scale models is 2, and [their totals tell 12](../open-privacy-holes.md).

**Tests.** `test_the_budget_links_two_secondary_outcomes_that_one_concept_set_qualifies`, and `test_a_screen_whose_outcomes_all_count_during_a_stay_is_not_held` as its control.
