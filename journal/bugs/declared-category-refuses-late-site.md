# A late site was refused for its own codes in a declared category

**Found by** a tester, as `declared_category_refuses_late_site`. A hospital with two wards of its own was down for seconds, and the study failed.

**Cause.** The plan dropped the registered description of any column that the dictionary recodes, and so left no room for those wards.

**Fix.** The registered numbers now count as the unheard site's levels. But a site registers only a dozen of those, and this was the [second such gap](late-site-refused-for-formula.md).
So a pending study is also planned again if a site that missed planning refuses for values that the plan lacks, however small that site is.

**Tests.** `test_so_does_one_with_numbers_of_its_own_in_a_declared_category`, `test_a_small_late_site_whose_values_the_plan_lacks_gets_a_second_plan`.
