# An arm's risk froze where its follow-up stopped

Found by a model tester of the estimates. Script: `survival_new_drug`.

**How it showed.** No treated patient was followed beyond day 200 of 365. A drug with no effect got -0.19, 22 standard errors out.

**Cause.** A site was refused only if *neither* arm reached the horizon. Breslow's baseline is flat after an arm's last time.

**Fix.** `site/cohort/short_follow_up.py` refuses if, in either arm or both together, a few patients or none reached the horizon, though by Kaplan-Meier over 110 would
have. Both counts go through the rule for decisions. A smaller site cannot tell a short extract from chance, so it stays: its hazard is carried on at the arm's mean rate, and the
unseen stretch is [bounded](survival-year-as-covariate.md). At 20 sites of 200, the treated arm's bias is -0.009, and 40 of 40 intervals cover.

**A wrong guess.** Refusing whenever few reach the horizon would have refused sound small sites, and a hospice whose patients all die in the first month, which is selection by outcome.

**Tests.** `test_a_site_with_one_arm_that_stops_short_is_refused_with_its_size`, `test_sites_too_small_to_refuse_bound_the_stretch_that_an_arm_never_shows`, and
`test_a_site_whose_patients_all_have_the_event_before_the_horizon_is_complete`. One older test had a site with about 8 patients an arm at the horizon, which now
looks like none. It has about 24.

**Cost.** A site with under about 150 patients and too short a follow-up used to be refused, and now widens the interval.
