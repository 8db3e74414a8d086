# Sites with short follow-up outvoted the one that saw a delayed effect

**Found by** a tester, as a lead.

**How it showed.** The treatment worked only after day 120, and seven sites of eight stopped by day 120 or 200. The eighth gave -0.13 at a year, which is right. In four of six draws it was called discordant and replaced. The interval was very wide, and covered.

**The cause.** The vote took no account of who had seen the horizon.

**The fix.** Sites that follow under a quarter as many of their patients that far have no vote against a site, by the rule for [a lacking covariate](most-sites-lack-a-confounder.md). The estimate stays at face value, so it still leans on the short sites' early effect.

**Test:** `test_sites_that_stop_short_do_not_outvote_the_one_that_sees_a_delayed_effect`.
