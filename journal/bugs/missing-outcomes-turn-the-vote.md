# A third site's missing outcomes had the sound site set aside as reversed

Found by a model tester of the last fixes to the estimates. Script: `outvote_picks_sound_site`.

- **How it showed.** With 40% of its treated and 10% of its controls lost, the late site voted for the reversed one. The estimate was 0.013 (-0.001 to 0.028) for -0.109, and the sound hospital was told to recode.
- **Cause.** [The vote](reversed-planner-stays-in.md) goes by what adjustment takes out of a crude difference, and that divided events by all rows, so loss passed for confounding.
- **Fix.** It divides by those with an outcome. Who is lost can bias a crude difference too, so a site that lacks over 5% of an arm's outcomes has no vote. The interval now covers, and a warning names the reversed site.
- **Test.** `test_a_third_sites_missing_outcomes_do_not_turn_the_vote`, whose three cases failed without it.
- **Cost.** With no voter, the reversed site stays in, and the interval is -0.127 to 0.063.
