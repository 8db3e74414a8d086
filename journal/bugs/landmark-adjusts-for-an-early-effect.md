# With a landmark, further outcomes were adjusted for an effect of the drug

**Found by** a tester: `landmark_adjusts_for_an_early_effect`.

**How it showed.** The drug caused early bleeds, which caused strokes. With bleeding as the main outcome, the effect on stroke was 0.00 for a true 0.054.

**Cause.** The covariate `no_prior_outcome` held main outcomes up to the landmark. Matching also kept those patients apart.

**Fix.** The covariate ends at day 0. The main outcome's weights are corrected for who is still at risk at the landmark, as a further outcome's are, and its outcome models do not read the others: [outcomes apart](../outcomes-apart.md).

**Test.** `test_no_outcome_is_adjusted_for_what_came_between_day_0_and_the_landmark`.
