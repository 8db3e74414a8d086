# A level that the cohort lacks was given an effect

Found by a model tester of combining unlike sites, with `variant_level_nobody_has`.

**How it showed.** Among patients of 65 and over, births got 0.003 (-0.036 to 0.041), in `modifiers` and from `predict`. The effect in births is 2.

**Cause.** The codes were a wider cohort's, whose commonest level is the reference. It has no term, and only terms were checked for patients. A broad
cohort in a plain study had the same fault. And `modifiers` checked no level at all, so an empty one was given the reference's effect.

**Fix.** The reference is unseen if the other levels' rows leave no more than noise could: 60 times the root of the number of sites, and at most half of
an equal share. A curve drops every point that `predict` would refuse for lack of patients.

**Test.** `test_a_level_that_the_cohort_lacks_has_no_effect`, in `tests/combining/profiles/test_modifier_levels.py`.

**Cost.** A reference level with only a few dozen patients has no effect. The 60 is a judgement, tried only at the default noise.
