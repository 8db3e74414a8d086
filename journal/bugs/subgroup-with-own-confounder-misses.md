# Two gaps in a subgroup's own weights

**Found by** a tester of [the refit](subgroup-tied-to-covariate-stays-confounded.md). 0.5.0 is worse in both. What follows fixed both only in part. [A second set of models](../subgroup-models.md) has since replaced it.

**A covariate that confounds only inside the subgroup** gave -0.35 for -0.5 (`subgroup_with_own_confounder_misses`). None of the three indices followed it, so the refit now has every covariate's line too, with a tight prior.
The script passes, but at -0.43 and -0.42, which is still over two standard errors off (W67). Sound studies of 900 rows are 2% narrower to 5% wider than with no refit.

**The contrast with a seldom treated rest** averaged 0.24 for 0, and covered 10 of 16 (`contrast_with_rarely_treated_rest_misses`). By reading, the correction falls short because each patient's part in it is limited.
The bias stays, and the interval allows for a quarter of the correction. That share is a judgement: the whole of it gave intervals of ±3. The rest needs sums of its own.

**Tests.** `test_a_covariate_may_confound_only_inside_it`, `test_its_contrast_with_a_seldom_treated_rest_is_covered`.
