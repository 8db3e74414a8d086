# With little noise, no study was adjusted for the history

**Found by** the outside script `little_noise_drops_the_history`: with `release.mu` of 50 or more everywhere, a true hazard ratio of 1 came out as 2.

**Cause.** The count of each cell was sent in whole patients. Each of a sealed total's ten seeds adds at least half a step of noise, so the total had 1.8 patients of it and stated 0.1. Its negative cells then looked impossible, and every site was distrusted.

**Fix.** The cells have the fine unit of other counts. And every total now states at least the noise that its steps give it, since the dense learner's narrow parts had the same gap.

**Tests.** `tests/learner/sparse/test_little_noise.py`.

**It came back as a stall.** The budget then came to count the account of records, against `approval.budget` over `mu` squared. At a `mu` of 100 one study passed that, so every first study was held. That rule is against averaging the noise, which one study cannot do, so it now always allows one
(`test_a_first_study_is_not_held_for_the_little_noise_that_the_hospital_chose`).
