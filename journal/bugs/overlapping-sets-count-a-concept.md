# Many concept sets could count a rare concept free of the budget

**Found by** the list of known bugs: K5.

**Cause.** A summary says whether each set has enough patients, against a threshold of its own. The share of 100 copies that passed gave the count, and nothing was charged.

**Fix.** A set is a close call if its count is within reach of the thresholds, 10 to 21. Each costs a decision, and the costs of sets with a concept in common add up, within a study and across studies.
So the 34th is held. A set that a further study names again is not charged again. So many studies of the same sets can still count them, as their Table 1 can.

Keying the threshold on the set's patients was rejected. A set, and the same with a rare concept added, would then differ only if somebody had that concept.

**Tests.** `test_many_overlapping_sets_cannot_count_a_rare_concept_free_of_the_budget`, and `test_a_rare_covariate_may_be_in_any_number_of_studies` as its control.
