# The planning sites' missing outcomes had the sound one set aside

Found by a model tester of the last fixes to the estimates. Script: `planners_loss_turns_vote`.

- **How it showed.** Both lost 80% of their sicker treated patients. The sound one was told to recode, and the estimate was 0.000 (-0.017 to 0.017) for -0.109.
- **Cause.** [Our fix](missing-outcomes-turn-the-vote.md) barred a voter with missing outcomes. We had reasoned that loss would hardly turn both of the other two.
- **Fix.** Nobody is set aside if either lacks over 5% of an arm's outcomes.
- **Test.** `test_the_planning_sites_missing_outcomes_do_not_turn_the_vote`, which failed without it.
- **Cost.** The reversed site then stays in, with a warning.
