# A published study was planned again without end

**Found by** a tester (`declining_late_site_replans_for_ever`): 13 plans in 40 s. It was in no release.

**Cause.** A late site had values that the plan lacked, and then declined the new plan. Its first refusal still stood, and asked for a plan each time.

**Fix.** A study is planned for a site's values only once.

**Test.** `test_it_is_planned_again_only_once_if_that_site_then_declines`.
